//! Files as people save them give exactly their documents, or an error that names the cause.
#![allow(clippy::unwrap_used)]

mod common;

use std::io::Write;

use common::{folder_of, read};
use hivemesh_dataset::{DatasetError, load_text, read_text};

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
}

fn utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn latin1(text: &str) -> Vec<u8> {
    text.chars().map(|letter| letter as u8).collect()
}

#[test]
fn a_table_gives_its_column_however_a_spreadsheet_saved_it() {
    let csv = "id,text,n\n1,\"a café, \"\"Le Coq\"\"\",5\n2,,6\n3,\"two\nlines\",7\n";
    let tsv = "id\ttext\r\n1\t\"a café, \"\"Le Coq\"\"\"\r\n3\t\"two\nlines\"\r\n";
    let files: [(&str, Vec<u8>); 15] = [
        ("a.csv", csv.into()),
        ("A.CSV", format!("\u{feff}{}", csv.trim_end()).into()),
        ("a.csv.gz", gzip(csv.as_bytes())),
        ("title.csv", format!("Our texts,,\n,,\n\n{csv},,\n").into()),
        ("spaced.csv", csv.replace("text,", " Text ,").into()),
        ("joined.csv", csv.replace("2,,6", "id,text,n").into()),
        ("unnamed", csv.into()),
        ("a.tsv", tsv.into()),
        ("tabs.csv", tsv.into()),
        ("mac.tsv", tsv.replace("\r\n", "\r").into()),
        ("unicode.txt", utf16(&format!("\u{feff}{tsv}"))),
        ("german.csv", "sep=;\r\ntext;n\r\n\"a café, \"\"Le Coq\"\"\";1,5\r\n\"two\nlines\";2\r\n".into()),
        ("quoted.csv", "\"n\";\"text\"\n\"1\";\"a café, \"\"Le Coq\"\"\"\n\"2\";\"two\nlines\"".into()),
        ("one-column.csv", "text\na café, \"Le Coq\"\n\n\"two\nlines\"\n".into()),
        ("lines.txt", "\n{ \"text\": \"a café, \\\"Le Coq\\\"\" }\n{ \"text\": \"two\\nlines\" }".into()),
    ];
    for (name, bytes) in files {
        assert_eq!(read(name, &bytes).as_deref(), Ok("a café, \"Le Coq\"¶two\nlines¶"), "{name}");
    }
    let unquoted = read("a.tsv", b"n\ttext\n1\t\"Hush,\" he said\n2\t5\" nails\n");
    assert_eq!(unquoted.as_deref(), Ok("\"Hush,\" he said¶5\" nails¶"));
}

#[test]
fn prose_is_read_as_it_is_though_it_begins_like_something_else() {
    for prose in
        ["BMW made it.\n", "Title, text, and more\nOne, two, three\n", "text\nmore\n", "{}\nfn main() {}\n"]
    {
        assert_eq!(read("a.txt", prose.as_bytes()).as_deref(), Ok(prose));
    }
    assert_eq!(read("a.txt", &utf16("\u{feff}un café")).as_deref(), Ok("un café"));
}

#[test]
fn what_would_be_misread_is_refused_by_name() {
    let mut tar = [b"rows.jsonl".as_slice(), &[0; 502], &b"{\"text\": \"owl\"}\n".repeat(9000)].concat();
    tar[257..263].copy_from_slice(b"ustar\0");
    let cases: [(&str, Vec<u8>, &str); 18] = [
        ("a.txt", "one\ntwo and more\0\n".into(), "row 2: this is not text: it has NUL"),
        ("shard.tar", tar.clone(), "this is a tar file"),
        ("shard.tgz", gzip(&tar), "this is a tar file"),
        ("a.csv", b"PK\x03\x04\x0a\0\0\0 stored text".into(), "this is a zip file"),
        ("a.jsonl.xz", b"\xfd7zXZ\0\0".into(), "the file is damaged"),
        ("a.pdf", b"%PDF-1.4\n1 0 obj".into(), "this is a pdf file"),
        ("a.txt", utf16("no mark"), "UTF-16 with no byte order mark"),
        ("a.txt", latin1(&format!("one\ntwo\ncafé{}", " and on".repeat(9000))), "row 3: this is not UTF-8"),
        ("a.txt", ["a ".repeat(200_000).into_bytes(), latin1(&"é".repeat(9))].concat(), "this is not UTF-8"),
        ("a.jsonl", latin1("{\"text\": \"café\"}"), "row 1: this is not UTF-8"),
        ("a.csv", latin1("n,text\n1,café"), "row 2: this is not UTF-8"),
        ("a.csv", "n;body\n1;a, b, c".into(), r#"no column "text"; name one of ["n", "body"]"#),
        ("a.csv", "kind,body\ntext,owl\nimage,cat".into(), r#"no column "text""#),
        ("a.csv", "text,text\nowl,cat".into(), "several columns"),
        ("a.csv", "n,text\n1,owl, cat".into(), "row 2: the header has 2 columns and this row has 3"),
        ("a.csv", "n,text\n1,owl\ncat\n".into(), "row 3: the header has 2 columns and this row has 1"),
        ("a.csv", "n,text\n1,owl\n2,\"cut o".into(), "row 3: a cell begins with a quote"),
        ("a.tsv", "n\ttext\n1\t\"Hush\n2\tsaid \"she\"\n".into(), "row 2: a cell begins with a quote"),
    ];
    for (name, bytes, words) in cases {
        let error = read(name, &bytes).unwrap_err();
        assert!(error.contains(name) && error.contains(words), "{error}");
    }
}

#[test]
fn a_long_text_keeps_its_few_stray_bytes_and_its_last_2_percent_is_held_out() {
    let mut text = b"the stock market ".repeat(50_000);
    (text[900], text[400_000]) = (0, 0x92);
    let folder = folder_of(&[("old.dict.dz", &gzip(&text))]);
    let loaded = load_text(&folder.path().join("old.dict.dz"), None, "text").unwrap();
    assert!(loaded.train == text[..833_000] && loaded.held_out == text[833_000..]);
}

#[test]
fn a_folder_is_read_in_order_without_its_hidden_and_its_held_out_files() {
    let folder = folder_of(&[("2.gz", &gzip(&[b'b'; 200])), ("1.txt", &[b'a'; 9_800]), (".hidden", b"x")]);
    let text = load_text(folder.path(), None, "text").unwrap();
    assert!(text.train == [b'a'; 9_800][..] && text.held_out == [b'b'; 200][..]);
    let held_out = load_text(folder.path(), Some(&folder.path().join("2.gz")), "text");
    assert!(matches!(held_out, Err(DatasetError::TooShortToSplit(_, 9_800))));
    assert!(matches!(
        load_text(&folder.path().join("none"), None, "text"),
        Err(DatasetError::Unreadable(..))
    ));
    assert!(matches!(load_text(folder_of(&[]).path(), None, "text"), Err(DatasetError::Empty(_))));
}

#[test]
fn no_test_split_is_trained_on() {
    // Files, and those of them that are read.
    let folders = [
        ("training.jsonl testing.jsonl evaluation.jsonl", "training.jsonl"),
        ("trainData.jsonl testData.jsonl ValidationSet.jsonl", "trainData.jsonl"),
        ("Train/0.csv Test/0.csv Validation/0.csv", "Train/0.csv"),
        ("train_test_split/train.csv train_test_split/test.csv", "train_test_split/train.csv"),
        ("corpus.jsonl latest.jsonl test.jsonl", "corpus.jsonl latest.jsonl"),
        ("wiki.train.raw wiki.valid.raw wiki.test.raw", "wiki.train.raw"),
        ("test-0.jsonl test-1.jsonl", "test-0.jsonl test-1.jsonl"),
        (
            "a-long-story.txt another-long-story.txt test.txt train.txt",
            "a-long-story.txt another-long-story.txt test.txt train.txt",
        ),
        ("a-great-many-rows.jsonl index.tsv more.csv", "a-great-many-rows.jsonl more.csv"),
    ];
    for (names, expected) in folders {
        assert_eq!(names_read(names, false), expected);
    }
}

#[test]
fn sound_files_are_trained_on_though_their_names_have_a_splits_word() {
    for names in [
        "corpus.jsonl dev-docs.jsonl unit-testing.jsonl",
        "train/a.jsonl train/dev-docs.jsonl",
        ".gitattributes src/main.c test/main.c",
        "test/first-case.py test/second-case.py train.py",
        "notes.txt the-longest-of-all-the-texts.csv",
    ] {
        assert_eq!(names_read(names, false), names.trim_start_matches(".gitattributes "));
    }
    let source_tree = "src/a-long-program.c test/fixture.tsv";
    assert_eq!(names_read(source_tree, false), "src/a-long-program.c");
}

#[test]
fn no_test_split_is_left_out_of_text_to_score() {
    assert_eq!(names_read("news.jsonl test.jsonl", true), "news.jsonl test.jsonl");
    assert_eq!(names_read("test.jsonl train.jsonl", true), "test.jsonl");
    assert_eq!(names_read("train.jsonl", true), "train.jsonl");
}

#[test]
fn text_to_score_keeps_the_ends_that_it_has() {
    assert_eq!(
        read("held-out.txt", b"one document\x03and another\x03").as_deref(),
        Ok("one document¶and another¶")
    );
}

#[test]
fn a_few_bad_bytes_are_borne_wherever_they_are() {
    let mut early = b"the stock market ".repeat(50_000);
    early[100..105].fill(0x92);
    let mut russian = "сова видит кота ".repeat(300).into_bytes();
    russian[1001] = b' ';
    for text in [early, russian, "cut off at a “".as_bytes()[..15].to_vec()] {
        assert!(read_text(&folder_of(&[("a.txt", &text)]).path().join("a.txt"), "text").unwrap() == text);
    }
}

#[test]
fn a_footer_below_a_table_whose_first_column_is_the_text_is_no_document() {
    let text = read("a.tsv", b"text\tn\nowl\t1\ncat\t2\n(2 rows)\n").unwrap_or_default();
    assert!(!text.contains("2 rows"), "the footer is a document");
}

/// Which of these files of a folder are read. Each holds its name, and a TSV has no column of text.
fn names_read(names: &str, is_held_out: bool) -> String {
    let content = |name: &str| match (name.rsplit('.').next(), format!("{name} ").repeat(2000)) {
        (Some("jsonl"), text) => format!("{{\"text\": \"{text}\"}}"),
        (Some("csv"), text) => format!("text\n{text}"),
        (Some("tsv"), _) => "file\trows".into(),
        (_, text) => text,
    };
    let files = Vec::from_iter(names.split(' ').map(|name| (name, content(name))));
    let folder = folder_of(&Vec::from_iter(files.iter().map(|(name, text)| (*name, text.as_bytes()))));
    let text = match is_held_out {
        true => read_text(folder.path(), "text").unwrap(),
        false => {
            load_text(folder.path(), None, "text").map(|text| [text.train, text.held_out].concat()).unwrap()
        }
    };
    let text = String::from_utf8(text).unwrap().replace('\x03', " ");
    let mut read = Vec::from_iter(text.split_whitespace());
    read.dedup();
    read.join(" ")
}
