//! Each kind of file gives the same corpus, and each kind of damage an error that says where it is.
#![allow(clippy::unwrap_used)]

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arrow_array::{ArrayRef, Int32Array, RecordBatch, StringArray};
use hivemesh_dataset::{BuildJob, Built, DatasetError, END_OF_TEXT, Input, Tokenizer, build};
use parquet::basic::Compression;
use parquet::data_type::ByteArrayType;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use serde_json::json;

const ROWS: usize = 20_000;

/// Every hundredth is null.
fn rows() -> Vec<Option<String>> {
    (0..ROWS)
        .map(|row| (row % 100 != 7).then(|| format!("Row {row} says \"héllo\".\nAnd goodbye.")))
        .collect()
}

fn jsonl() -> Vec<u8> {
    rows()
        .into_iter()
        .flat_map(|text| format!("{}\n", json!({ "id": 1, "text": text })).into_bytes())
        .collect()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
}

fn parquet(compression: Compression) -> Vec<u8> {
    let schema = parquet::schema::parser::parse_message_type("message m { optional binary text (UTF8); }");
    let properties =
        WriterProperties::builder().set_compression(compression).set_dictionary_enabled(false).build();
    let mut file = SerializedFileWriter::new(Vec::new(), schema.unwrap().into(), properties.into()).unwrap();
    for rows in rows().chunks(ROWS / 4) {
        let values: Vec<_> = rows.iter().flatten().map(|text| text.as_str().into()).collect();
        let levels: Vec<_> = rows.iter().map(|row| i16::from(row.is_some())).collect();
        let mut group = file.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<ByteArrayType>().write_batch(&values, Some(&levels), None).unwrap();
        column.close().and_then(|()| group.close()).unwrap();
    }
    file.into_inner().unwrap()
}

fn arrow() -> Vec<u8> {
    let (id, text) = (Int32Array::from(vec![1; ROWS]), StringArray::from(rows()));
    let batch =
        RecordBatch::try_from_iter([("id", Arc::new(id) as ArrayRef), ("text", Arc::new(text))]).unwrap();
    let mut stream = arrow_ipc::writer::StreamWriter::try_new(Vec::new(), &batch.schema()).unwrap();
    stream.write(&batch).and_then(|()| stream.into_inner()).unwrap()
}

struct Fixture(tempfile::TempDir);

impl Fixture {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn staging(&self) -> PathBuf {
        self.0.path().join("staging")
    }

    fn put(&self, name: &str, bytes: &[u8]) -> PathBuf {
        let path = self.0.path().join(name);
        fs::create_dir_all(path.parent().unwrap())
            .and_then(|()| File::create(&path)?.write_all(bytes))
            .unwrap();
        path
    }

    fn build(&self, path: &Path, column: &str) -> Result<Built, DatasetError> {
        let job = BuildJob {
            chat_template: None,
            inputs: &[Input { path: path.into(), weight: None }],
            column,
            tokenizer: &Tokenizer::Bytes,
            context: 64,
            held_out: None,
            base: None,
            base_held_out: &[],
            earlier_contributors: &[],
            replicated_bytes: None,
            staging: &self.staging(),
        };
        build(&job, &|_| {})
    }

    /// All that was stored, in no order. For bytes, chunks and held-out text are both plain text.
    fn stored(&self) -> Vec<Vec<u8>> {
        let files = fs::read_dir(self.staging()).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
        let mut texts: Vec<_> = files.filter(|file| !file.starts_with(b"hivemesh ")).collect();
        texts.sort();
        texts
    }
}

#[test]
fn every_kind_of_table_gives_the_same_documents_each_ended_and_none_lost() {
    let files = [
        ("a.jsonl", jsonl()),
        ("a.json.gz", gzip(&jsonl())),
        ("unnamed", zstd::encode_all(&jsonl()[..], 1).unwrap()),
        ("a.parquet", parquet(Compression::SNAPPY)),
        ("b.parquet", parquet(Compression::ZSTD(Default::default()))),
        ("c.parquet", parquet(Compression::BROTLI(Default::default()))),
        ("windows.jsonl", ["\u{feff}".as_bytes(), &jsonl()].concat()),
        ("a.arrow", arrow()),
    ];
    let stored = files.map(|(name, bytes)| {
        let fixture = Fixture::new();
        let built = fixture.build(&fixture.put(name, &bytes), "text").unwrap();
        assert_eq!(built.reports[0].documents as usize, ROWS * 99 / 100, "{name}");
        assert!(built.reports[0].preview.starts_with("Row 0 says \"héllo\".\nAnd goodbye.\x03Row 1 "));
        fixture.stored()
    });
    assert!(stored.iter().all(|other| *other == stored[0]));

    let mut expected: Vec<u8> =
        rows().into_iter().flatten().flat_map(|text| [text.as_bytes(), &[END_OF_TEXT]].concat()).collect();
    let held_out = stored[0].iter().find(|file| !file.is_empty() && expected.ends_with(file)).unwrap();
    assert!(held_out.starts_with(b"Row ") && held_out.len() > expected.len() / 60);
    let mut all = stored[0].concat();
    all.sort_unstable();
    expected.sort_unstable();
    assert_eq!(all, expected);
}

#[test]
fn a_hugging_face_folder_gives_its_training_split_alone() {
    let fixture = Fixture::new();
    for name in
        ["data/train-00000-of-00002.parquet", "data/train-00001-of-00002.parquet", "data/test-0.parquet"]
    {
        fixture.put(&format!("set/{name}"), &parquet(Compression::SNAPPY));
    }
    for name in ["README.md", "dataset_info.json", "loader.py", ".gitattributes"] {
        fixture.put(&format!("set/{name}"), b"{}");
    }
    let report = fixture.build(&fixture.0.path().join("set"), "text").unwrap().reports.remove(0);
    assert_eq!((report.files, report.left_out.len(), report.documents as usize), (2, 4, 2 * ROWS * 99 / 100));
}

#[test]
fn a_bad_file_is_named_with_its_row_and_nothing_is_left() {
    let mut torn_line = jsonl();
    torn_line.truncate(torn_line.len() - 9);
    let mut bad_page = parquet(Compression::UNCOMPRESSED);
    let row = bad_page.windows(10).position(|text| text == b"Row 17000 ").unwrap();
    bad_page[row] = 0xff;
    let noise: Vec<u8> = (0..=255).cycle().take(50_000).collect();
    let cases = [
        ("a.jsonl", torn_line, "text", "row 20000: this is not a JSON object"),
        ("a.jsonl", [jsonl(), vec![b'x'; 33 << 20]].concat(), "text", "row 20001: the line is longer"),
        ("a.jsonl", jsonl(), "body", r#"row 1: there is no column "body"; name one of ["id", "text"]"#),
        ("a.jsonl", jsonl(), "id", "row 1: the column \"id\" doesn't hold text"),
        ("a.jsonl.gz", gzip(&jsonl())[..30_000].into(), "text", "the file is damaged"),
        ("a.txt.zst", zstd::encode_all(&noise[..], 1).unwrap(), "text", "row 1: this is not text"),
        ("a.parquet", bad_page, "text", "row 17001: this is not text"),
        ("a.parquet", parquet(Compression::SNAPPY)[..9_000].into(), "text", "row 1: the file is damaged"),
        ("a.parquet", parquet(Compression::SNAPPY), "body", "there is no column"),
        ("a.parquet", b"version https://git-lfs.example/spec/v1".into(), "text", "git lfs pull"),
        ("a.arrow", arrow(), "id", "doesn't hold text"),
        ("a.txt", b"short".into(), "text", "too little text"),
    ];
    for (name, bytes, column, words) in cases {
        let fixture = Fixture::new();
        let error = fixture.build(&fixture.put(name, &bytes), column).err().unwrap().to_string();
        assert!(error.contains(name) && error.contains(words), "{error}");
        assert!(!fixture.staging().exists());
    }
}

#[test]
fn held_out_text_is_left_out_of_every_source_that_repeats_it() {
    let lines = |word: &str| String::from_iter((0..2000).map(|n| format!("{n} is {word} línea {}\n", n * n)));
    let (train, valid) = (lines("a trained"), lines("a scored"));
    let fixture = Fixture::new();
    let folder = fixture.put("wiki/train.txt", train.as_bytes()).with_file_name("");
    let held_out = fixture.put("wiki/valid.txt", valid.as_bytes());
    fixture.put(
        "wiki/copy.txt",
        format!("{train}{}{train}", &valid[valid.find("700 is").unwrap()..]).as_bytes(),
    );
    let job = BuildJob {
        chat_template: None,
        inputs: &[Input { path: folder, weight: None }],
        column: "text",
        tokenizer: &Tokenizer::Bytes,
        context: 64,
        held_out: Some(&held_out),
        base: None,
        base_held_out: &[],
        earlier_contributors: &[],
        replicated_bytes: None,
        staging: &fixture.staging(),
    };
    let check = |job: &BuildJob| {
        let built = build(job, &|_| {}).unwrap();
        let mut chunks = fixture.stored();
        chunks.retain(|chunk| !chunk.starts_with(valid.as_bytes()) || chunk.len() > valid.len() + 1);
        assert!(!String::from_utf8_lossy(&chunks.concat()).contains("scored"));
        let tokens = built.manifest.sources.last().unwrap().tokens();
        assert!(tokens.abs_diff(3 * train.len() as u64) < 20, "{tokens}");
        built
    };
    let first = check(&job);
    assert_eq!(first.reports[0].left_out.len(), 1);
    check(&BuildJob { held_out: None, base: Some(&first.manifest), base_held_out: valid.as_bytes(), ..job });
}

fn times_stored(fixture: &Fixture, passage: &str) -> usize {
    fixture.stored().iter().map(|text| String::from_utf8_lossy(text).matches(passage).count()).sum()
}

#[test]
fn a_short_passage_of_the_held_out_text_is_left_out_too() {
    let lines = |word: &str| String::from_iter((0..2000).map(|n| format!("{n} is {word} line {}\n", n * n)));
    let (train, valid) = (lines("a trained"), lines("a scored"));
    // The shortest that are looked for, at every offset.
    let shortest = (0..32).map(|n| &valid[2000 + 301 * n..][..64]);
    let passages = Vec::from_iter(shortest.chain([&valid[1000..1120]]));
    let fixture = Fixture::new();
    let path = fixture.put("train.txt", format!("{train}{}{train}", passages.join("|")).as_bytes());
    let job = BuildJob {
        chat_template: None,
        inputs: &[Input { path, weight: None }],
        column: "text",
        tokenizer: &Tokenizer::Bytes,
        context: 64,
        held_out: Some(&fixture.put("valid.txt", valid.as_bytes())),
        base: None,
        base_held_out: &[],
        earlier_contributors: &[],
        replicated_bytes: None,
        staging: &fixture.staging(),
    };
    build(&job, &|_| {}).unwrap();
    assert!(passages.iter().all(|passage| times_stored(&fixture, passage) <= 1), "it is trained on too");
}

#[test]
fn a_sources_held_out_end_is_left_out_of_the_rest_of_that_source() {
    let text = String::from_iter((0..20_000).map(|n| format!("{n} is line {}\n", n * n)));
    let fixture = Fixture::new();
    fixture.build(&fixture.put("twice.txt", text.repeat(2).as_bytes()), "text").unwrap();
    assert!(times_stored(&fixture, &text[text.len() - 400..]) <= 1, "it is trained on too");
}

#[test]
fn a_sources_held_out_end_is_left_out_of_an_earlier_source() {
    let lines = |word: &str| String::from_iter((0..9000).map(|n| format!("{n} is {word} line {}\n", n * n)));
    let (first, second) = (lines("an early"), lines("a late"));
    let (fixture, end) = (Fixture::new(), &second[second.len() - 400..]);
    let texts = [("first.txt", &format!("{end}{first}")), ("second.txt", &second)];
    let job = BuildJob {
        chat_template: None,
        inputs: &texts.map(|(name, text)| Input { path: fixture.put(name, text.as_bytes()), weight: None }),
        column: "text",
        tokenizer: &Tokenizer::Bytes,
        context: 64,
        held_out: None,
        base: None,
        base_held_out: &[],
        earlier_contributors: &[],
        replicated_bytes: None,
        staging: &fixture.staging(),
    };
    build(&job, &|_| {}).unwrap();
    assert_eq!(times_stored(&fixture, end), 1);
}

#[test]
fn a_document_that_is_twice_in_the_held_out_end_is_not_trained_on() {
    let lines = |word: &str, count: usize| {
        String::from_iter((0..count).map(|n| format!("{n} is {word} line {}\n", n * n)))
    };
    let (train, document) = (lines("a trained", 20_000), lines("a scored", 40));
    let fixture = Fixture::new();
    let text = format!("{document}{train}{document}|{document}");
    fixture.build(&fixture.put("copies.txt", text.as_bytes()), "text").unwrap();
    assert_eq!(times_stored(&fixture, &document[100..500]), 2, "it is trained on too");
}

#[test]
fn a_line_that_the_held_out_end_has_again_and_again_is_still_trained_on() {
    let text = "Copying and distribution of this file are permitted. ".repeat(2000);
    let fixture = Fixture::new();
    let built = fixture.build(&fixture.put("notices.txt", text.as_bytes()), "text").unwrap();
    assert!(built.manifest.sources[0].tokens() > text.len() as u64 * 97 / 100);
}

#[test]
fn a_hole_in_parquet_that_is_not_packed_is_refused() {
    let (folder, whole) = (tempfile::tempdir().unwrap(), parquet(Compression::UNCOMPRESSED));
    let path = folder.path().join("rows.parquet");
    for start in (1000..whole.len() - 40_000).step_by(20_001) {
        let mut bytes = whole.clone();
        bytes[start..start + 32_768].fill(0);
        fs::write(&path, bytes).unwrap();
        assert!(
            hivemesh_dataset::read_text(&path, "text")
                .is_err_and(|error| error.to_string().contains("damaged")),
            "{start}"
        );
    }
}
