//! Datasets in the forms that they are published in, and with the flaws that they have.
#![allow(clippy::unwrap_used)]

mod common;

use std::io::Write;
use std::sync::Arc;

use arrow_array::types::Int8Type;
use arrow_array::{ArrayRef, BinaryArray, DictionaryArray, LargeStringArray, RecordBatch, StringViewArray};
use arrow_ipc::CompressionType;
use arrow_ipc::writer::{FileWriter, IpcWriteOptions, StreamWriter};
use common::{folder_of, read, read_path};
use hivemesh_dataset::{Input, Tokenizer, load_text};

const OWL: &str = "{\"text\": \"owl\"}\n";

fn xz(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = lzma_rust2::XzWriter::new(Vec::new(), lzma_rust2::XzOptions::with_preset(1)).unwrap();
    encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
}

#[test]
fn xz_and_zstd_with_a_long_window_are_unpacked() {
    let mut long = zstd::Encoder::new(Vec::new(), 1).unwrap();
    long.window_log(31).and_then(|()| long.write_all(OWL.as_bytes())).unwrap();
    assert_eq!(read("a.zst", &long.finish().unwrap()).as_deref(), Ok("owl¶"));
    let packed = xz(OWL.as_bytes());
    assert_eq!(read("a.jsonl.xz", &packed.repeat(2)).as_deref(), Ok("owl¶owl¶"));
    assert_eq!(read("a.csv.xz", &xz(b"text\nowl")).as_deref(), Ok("owl¶"));
    for end in 6..packed.len() {
        assert!(read("a.xz", &packed[..end]).unwrap_err().contains("damaged"), "{end}");
    }
}

#[test]
fn a_json_array_gives_its_rows() {
    let array =
        r#"[{"text": "a ],[ \"b\"", "n": [{"text": "\ud83d"}]}, null, {"text": null}, {"text": "é"}]"#;
    let files = [
        ("a.json", array.into()),
        ("unnamed", format!("\u{feff}\r\n{}\r\n", array.replace('{', "\r\n  {\r\n    ")).into()),
        ("a.json.xz", xz(array.as_bytes())),
        ("strings.json", r#"["a ],[ \"b\"", "\u00e9"]"#.into()),
    ];
    for (name, bytes) in files {
        assert_eq!(read(name, &bytes).as_deref(), Ok("a ],[ \"b\"¶é¶"), "{name}");
    }
}

#[test]
fn an_array_may_be_longer_than_a_row_but_not_broken() {
    let row = format!("\"{}\",", "a".repeat(1 << 20));
    let long = read("a.json", format!("[{}null]", row.repeat(33)).as_bytes());
    assert_eq!(long.unwrap().matches('¶').count(), 33);
    let cases = [
        (format!("[{OWL},{OWL}"), "row 3: the file is damaged"),
        (format!("[{OWL}{OWL}]"), "row 2: the JSON array can't be read from here on"),
        (format!("[{OWL}][{OWL}]"), "trailing characters"),
        (format!("[{OWL},\"{}\"]", "a".repeat(33 << 20)), "row 2: the line is longer"),
        (r#"[{"body": "owl"}]"#.into(), r#"row 1: there is no column "text"; name one of ["body"]"#),
    ];
    for (array, words) in cases {
        let error = read("a.json", array.as_bytes()).unwrap_err();
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn arrow_is_read_in_every_layout_as_a_file_or_a_stream_packed_or_not() {
    let rows = [Some("owl"), None, Some("a café that is not inlined"), Some("owl")];
    let columns: [ArrayRef; 4] = [
        Arc::new(LargeStringArray::from_iter(rows)),
        Arc::new(StringViewArray::from_iter(rows)),
        Arc::new(BinaryArray::from_iter(rows)),
        Arc::new(DictionaryArray::<Int8Type>::from_iter(rows)),
    ];
    for column in columns {
        let batch = RecordBatch::try_from_iter([("text", column)]).unwrap();
        for packing in [None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)] {
            let options = || IpcWriteOptions::default().try_with_compression(packing).unwrap();
            let mut file = FileWriter::try_new_with_options(Vec::new(), &batch.schema(), options()).unwrap();
            let file = file.write(&batch).and_then(|()| file.into_inner()).unwrap();
            let mut stream =
                StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options()).unwrap();
            let stream = stream.write(&batch).and_then(|()| stream.into_inner()).unwrap();
            for (name, bytes) in [("a.arrow", &file), ("a.feather", &file), ("a.arrows", &stream)] {
                assert_eq!(read(name, bytes).as_deref(), Ok("owl¶a café that is not inlined¶owl¶"), "{name}");
            }
        }
    }
}

#[test]
fn a_glob_gives_each_file_once_in_order_and_a_path_that_exists_is_no_glob() {
    let names = ["b.txt", "a.txt", "a.md", ".a.txt", "in/c.txt", ".git/d.txt", "v[1]/e.txt", "v[1]/e.txt#f"];
    let folder = folder_of(&names.map(|name| (name, name.as_bytes())));
    let cases = [
        ("*.txt", "a.txt b.txt"),
        ("[b-z].tx?", "b.txt"),
        ("**/*.txt", "a.txt b.txt in/c.txt v[1]/e.txt"),
        ("**", "a.md a.txt b.txt in/c.txt v[1]/e.txt v[1]/e.txt#f"),
        ("v[1]/*.txt", "v[1]/e.txt"),
        ("v[1]/e.txt#f", "v[1]/e.txt#f"),
    ];
    for (glob, expected) in cases {
        assert_eq!(read_path(&folder.path().join(glob)), Ok(expected.replace(' ', "")), "{glob}");
    }
    assert!(read_path(&folder.path().join("*.csv")).unwrap_err().contains("nothing matches"));
    assert_eq!(Input::name_of(&folder.path().join("in/*.txt#body")), "in/*.txt");
}

#[test]
fn a_glob_leaves_out_the_test_split_and_each_path_names_its_own_column() {
    let (train, test) = ("{\"body\": \"owl\"}\n".repeat(5000), "{\"body\": \"cat\", \"title\": \"elk\"}");
    let folder = folder_of(&[("train-0.jsonl", train.as_bytes()), ("test-0.jsonl", test.as_bytes())]);
    let (data, held_out) = (folder.path().join("*.jsonl#body"), folder.path().join("test-0.jsonl#title"));
    let text = load_text(&data, None, "text").unwrap();
    assert!([text.train, text.held_out].concat() == b"owl\x03".repeat(5000));
    assert_eq!(load_text(&data, Some(&held_out), "text").unwrap().held_out, b"elk\x03"[..]);
}

#[test]
fn a_few_bad_rows_are_skipped_wherever_they_are() {
    let bad: [&[u8]; 6] = [
        br#"{"id": 7}"#,
        br#"{"text": 7}"#,
        br#"{"text": "cut \ud83d"}"#,
        br#"{"text": "cat", "score": NaN}"#,
        br#"{"text": "cut o"#,
        b"{\"text\": \"caf\xe9\"}",
    ];
    let owls = Ok("owl¶".repeat(20));
    for row in bad {
        assert_eq!(read("a.jsonl", &[row, b"\n", OWL.repeat(20).as_bytes(), row, b"\n"].concat()), owls);
    }
    for row in &bad[..3] {
        assert_eq!(
            read("a.json", &[b"[", *row, format!(",{OWL}").repeat(20).as_bytes(), b"]"].concat()),
            owls
        );
    }
    assert_eq!(read("a.csv", &[b"n,text\n1,a,b\n2,caf\xe9\n", &b"3,owl\n".repeat(20)[..]].concat()), owls);
}

#[test]
fn many_bad_rows_are_an_error_that_names_the_first() {
    let outcome = |bad, good| read("a.jsonl", ("{\"id\": 7}\n".repeat(bad) + &OWL.repeat(good)).as_bytes());
    for (bad, good) in [(1, 9), (10, 90), (50, 4950)] {
        assert_eq!(outcome(bad, good), Ok("owl¶".repeat(good)));
    }
    let cases = [
        (1, 8, "1 of the 9 "),
        (11, 500, "11 of the 511"),
        (51, 4949, "51 of the 5000"),
        (9000, 0, "1011 of"),
    ];
    for (bad, good, words) in cases {
        let error = outcome(bad, good).unwrap_err();
        assert!(error.contains("row 1: there is no column") && error.contains(words), "{error}");
    }
}

#[test]
fn a_tokenizer_is_found_in_its_folder() {
    let json = br#"{"version": "1.0", "added_tokens": [], "model": {"type": "WordLevel", "vocab": {"?": 0, "owl": 1}, "unk_token": "?"}}"#;
    let folder = folder_of(&[("fast/tokenizer.json", json), ("slow/tokenizer.model", b"")]);
    assert_eq!(Tokenizer::read(Some(&folder.path().join("fast"))).unwrap().json(), json);
    let error = Tokenizer::read(Some(&folder.path().join("slow"))).err().unwrap().to_string();
    assert!(error.contains("slow has no tokenizer.json"), "{error}");
}
