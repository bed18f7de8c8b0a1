//! A dataset that stays on the web gives each of its documents equally often, and none that is held out.
#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use hivemesh_corpus::{Attachment, Digest, StreamFiles, Token};
use hivemesh_dataset::{
    ChatTemplate, DatasetError, FetchError, Listing, Sampler, Shard, StreamJob, Tokenizer, Web, pin,
};
use parquet::basic::Compression;
use parquet::data_type::ByteArrayType;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use parquet::file::writer::SerializedFileWriter;
use serde_json::json;

#[derive(Default)]
struct Server {
    files: BTreeMap<String, Vec<u8>>,
    bytes_sent: AtomicU64,
    is_away: AtomicBool,
}

impl Web for Server {
    fn fetch(&self, shard: &Shard, range: Range<u64>) -> Result<Vec<u8>, FetchError> {
        if self.is_away.load(Ordering::Relaxed) {
            return Err(FetchError::Unavailable("away".into()));
        }
        self.bytes_sent.fetch_add(range.end - range.start, Ordering::Relaxed);
        let file = self.files.get(&shard.name).ok_or(FetchError::Changed("gone".into()))?;
        Ok(file[range.start as usize..range.end as usize].into())
    }
}

/// Most are short. A few are longer than a part, and no two have a passage in common.
fn document(number: usize) -> String {
    let words = if number % 5000 == 77 { 40_000 } else { number % 40 };
    (0..words).fold(number.to_string(), |text, word| {
        text + &format!(" {:x}", (number * 100_003 + word) * 2_654_435_761 % (1 << 32))
    })
}

fn jsonl(numbers: Range<usize>) -> Vec<u8> {
    String::from_iter(numbers.map(|number| format!("{}\n", json!({ "text": document(number) })))).into()
}

/// Its other column is twice as large as the text.
fn parquet(numbers: Range<usize>, group_rows: usize) -> Vec<u8> {
    parquet_with(numbers, group_rows, WriterProperties::default())
}

fn parquet_with(numbers: Range<usize>, group_rows: usize, properties: WriterProperties) -> Vec<u8> {
    let schema = "message m { required binary page (UTF8); required binary text (UTF8); }";
    let schema = parquet::schema::parser::parse_message_type(schema).unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), properties.into()).unwrap();
    for rows in Vec::from_iter(numbers).chunks(group_rows) {
        let mut group = file.next_row_group().unwrap();
        for times in [2, 1] {
            let cells =
                Vec::from_iter(rows.iter().map(|&number| document(number).repeat(times).as_str().into()));
            let mut column = group.next_column().unwrap().unwrap();
            column.typed::<ByteArrayType>().write_batch(&cells, None, None).unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
    }
    file.into_inner().unwrap()
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).and_then(|()| encoder.finish()).unwrap()
}

const DOCUMENTS: usize = 30_000;

fn server() -> Server {
    let csv = String::from_iter((27_000..DOCUMENTS).map(|number| format!("{number},{}\n", document(number))));
    let files = [
        ("large.jsonl", jsonl(0..9000)),
        ("small.jsonl", jsonl(9000..9500).trim_ascii_end().into()),
        ("fine.parquet", parquet(9500..18_000, 500)),
        ("coarse.parquet", parquet(18_000..25_000, 3000)),
        ("packed.jsonl.gz", gzip(&jsonl(25_000..27_000))),
        ("table.csv", format!("id,text\n{csv}").into()),
    ];
    Server { files: files.map(|(name, bytes)| (name.into(), bytes)).into(), ..Server::default() }
}

struct Pinned {
    sampler: Sampler,
    held_out: BTreeSet<usize>,
    tokens: u64,
}

/// That of each document. With `are_whole`, it must have all its text.
fn numbers_in(text: &[u8], are_whole: bool) -> Vec<usize> {
    let number = |text: &str| {
        let number = text.split(' ').next().unwrap().parse().unwrap();
        assert!(!are_whole || text == document(number));
        number
    };
    str::from_utf8(text).unwrap().split_terminator('\x03').map(number).collect()
}

fn pinned(server: &Server, more: Option<Shard>) -> Result<Pinned, DatasetError> {
    let staging = tempfile::tempdir().unwrap();
    let job = StreamJob {
        chat_template: None,
        column: "text",
        tokenizer: &Tokenizer::Bytes,
        held_out: None,
        earlier_contributors: &[],
        staging: staging.path(),
    };
    let shard = |(name, bytes): (&String, &Vec<u8>)| Shard {
        name: name.clone(),
        bytes: bytes.len() as u64,
        version: None,
    };
    let files = server.files.iter().map(shard).chain(more).collect();
    let manifest = pin(&job, Listing { name: "numbers".into(), hub: None, files }, server)?.manifest;
    let piece = |digest: Digest| {
        std::future::ready(std::fs::read(staging.path().join(digest.file_name())).ok().map(Into::into))
    };
    let files = futures::FutureExt::now_or_never(StreamFiles::of(&manifest, piece)).flatten().unwrap();
    let held_out = futures::FutureExt::now_or_never(manifest.attachment(Attachment::HeldOutText, piece))
        .flatten()
        .unwrap();
    server.bytes_sent.store(0, Ordering::Relaxed);
    Ok(Pinned {
        sampler: Sampler::new(files).unwrap(),
        held_out: numbers_in(&held_out, false).into_iter().collect(),
        tokens: manifest.tokens(),
    })
}

/// The documents of one pass over all the parts, and their bytes.
fn one_pass(sampler: &Sampler, server: &Server) -> (Vec<usize>, u64) {
    let (mut fetched, mut numbers, mut bytes) = (BTreeSet::new(), Vec::new(), 0);
    for seed in 0.. {
        let sample = sampler.sample(server, seed, &fetched).unwrap();
        if sample.parts.iter().any(|part| fetched.contains(part)) {
            break;
        }
        fetched.extend(sample.parts);
        numbers.extend(numbers_in(sample.tokens.bytes(), true));
        bytes += sample.tokens.count() as u64;
    }
    (numbers, bytes)
}

#[test]
fn a_pass_gives_each_document_once_and_whole_but_none_that_is_held_out_and_fetches_little_else() {
    let server = server();
    let Pinned { sampler, held_out, tokens } = pinned(&server, None).unwrap();
    let (mut numbers, bytes) = one_pass(&sampler, &server);
    assert!(numbers.windows(2).filter(|pair| pair[1] == pair[0] + 1).count() < 1000, "they are shuffled");
    numbers.sort_unstable();
    assert!((100..DOCUMENTS * 3 / 100).contains(&held_out.len()), "{}", held_out.len());
    assert!(numbers.into_iter().eq((0..DOCUMENTS).filter(|number| !held_out.contains(number))));
    assert!(server.bytes_sent.load(Ordering::Relaxed) < bytes * 3 / 2);
    assert!((bytes * 2 / 3..bytes * 3 / 2).contains(&tokens), "{tokens} for {bytes}");
}

/// A file of two row groups, each with 5 MB of text in pages of about a twentieth of that.
fn server_of_large_groups(has_index: bool, version: WriterVersion, compression: Compression) -> Server {
    let properties = WriterProperties::builder()
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(!has_index)
        .set_writer_version(version)
        .set_compression(compression)
        .set_dictionary_page_size_limit(200_000)
        .set_data_page_size_limit(200_000);
    let file = parquet_with(0..40_000, 20_000, properties.build());
    Server { files: [("large.parquet".into(), file)].into(), ..Server::default() }
}

#[test]
fn a_first_sample_of_a_large_row_group_fetches_a_few_pages_and_a_pass_gives_each_document_once() {
    for (has_index, version, compression) in [
        (false, WriterVersion::PARQUET_1_0, Compression::SNAPPY),
        (true, WriterVersion::PARQUET_1_0, Compression::UNCOMPRESSED),
        (false, WriterVersion::PARQUET_2_0, Compression::UNCOMPRESSED),
    ] {
        let server = server_of_large_groups(has_index, version, compression);
        let Pinned { sampler, held_out, .. } = pinned(&server, None).unwrap();
        for seed in 0..40 {
            sampler.sample(&server, seed, &BTreeSet::new()).unwrap();
            let sent = server.bytes_sent.swap(0, Ordering::Relaxed);
            assert!(sent < 1_500_000, "{sent}");
        }
        let (mut numbers, bytes) = one_pass(&sampler, &server);
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq((0..40_000).filter(|number| !held_out.contains(number))));
        assert!(server.bytes_sent.load(Ordering::Relaxed) < bytes * 3 / 2);
    }
}

/// It answers so many requests, and then goes away.
struct Leaving<'a>(&'a Server, AtomicU64);

impl Web for Leaving<'_> {
    fn fetch(&self, shard: &Shard, range: Range<u64>) -> Result<Vec<u8>, FetchError> {
        let left = self.1.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1));
        left.map_err(|_| FetchError::Unavailable("away".into()))?;
        self.0.fetch(shard, range)
    }
}

#[test]
fn a_server_that_goes_away_between_pages_is_not_taken_for_damage() {
    for has_index in [false, true] {
        let server = server_of_large_groups(has_index, WriterVersion::PARQUET_1_0, Compression::SNAPPY);
        let sampler = pinned(&server, None).unwrap().sampler;
        let has_sample =
            |&requests: &u64| sampler.sample(&Leaving(&server, requests.into()), 3, &BTreeSet::new()).is_ok();
        assert!((0..200).find(has_sample).unwrap() > 3);
        assert_eq!(sampler.bad_shards(), [""; 0]);
    }
}

#[test]
fn documents_are_equally_likely_whatever_the_size_and_the_kind_of_their_shard() {
    let server = server();
    let Pinned { sampler, held_out, .. } = pinned(&server, None).unwrap();
    let mut counts = vec![0.0; DOCUMENTS];
    for seed in 0..2000 {
        let sample = sampler.sample(&server, seed, &BTreeSet::new()).unwrap();
        numbers_in(sample.tokens.bytes(), false).into_iter().for_each(|number| counts[number] += 1.0);
    }
    let mean = counts.iter().sum::<f64>() / (DOCUMENTS - held_out.len()) as f64;
    for (number, count) in counts.into_iter().enumerate().filter(|(number, _)| !held_out.contains(number)) {
        assert!(
            (count - mean).abs() < 4.0 * mean.sqrt(),
            "{number} came {count} times, and the mean is {mean}"
        );
    }
}

#[test]
fn a_shard_that_is_damaged_or_gone_is_skipped_and_named_but_none_for_an_absence() {
    let mut server = server();
    let Pinned { sampler, held_out, .. } = pinned(&server, None).unwrap();
    server.is_away.store(true, Ordering::Relaxed);
    assert!(sampler.sample(&server, 0, &BTreeSet::new()).is_err() && sampler.bad_shards().is_empty());
    server.is_away.store(false, Ordering::Relaxed);

    server.files.remove("table.csv");
    server.files.get_mut("packed.jsonl.gz").unwrap()[50_000..60_000].fill(0);
    server
        .files
        .get_mut("coarse.parquet")
        .unwrap()
        .iter_mut()
        .rev()
        .skip(8)
        .take(100)
        .for_each(|byte| *byte = 255);
    let (mut numbers, _) = one_pass(&sampler, &server);
    numbers.sort_unstable();
    assert!(numbers.into_iter().eq((0..18_000).filter(|number| !held_out.contains(number))));
    let bad = sampler.bad_shards();
    assert!(
        bad.len() == 3
            && bad
                .iter()
                .zip(["coarse.parquet", "packed.jsonl.gz", "table.csv"])
                .all(|(why, name)| why.contains(name)),
        "{bad:?}"
    );
}

#[test]
fn a_large_shard_that_can_be_read_only_from_its_start_is_refused() {
    let large = Shard { name: "web.jsonl.zst".into(), bytes: 300 << 20, version: None };
    assert!(matches!(pinned(&server(), Some(large)), Err(DatasetError::NotStreamable(..))));
}

const TURNS: [(&str, &str); 4] = [("human", "q"), ("gpt", "a"), ("human", "r"), ("gpt", "b")];

/// Its column of tools is far from the chats.
fn parquet_of_chats(count: usize) -> Vec<u8> {
    let schema = "message m { required binary tools (UTF8); required binary page (UTF8); required group turns (LIST) { \
                  repeated group list { required group element { required binary from (UTF8); required binary value (UTF8); } } } }";
    let schema = parquet::schema::parser::parse_message_type(schema).unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let (defined, repeated) = (vec![1; 4 * count], [0, 1, 1, 1].repeat(count));
    for cells in [
        vec!["[]".into(); count],
        Vec::from_iter((0..count).map(document)),
        Vec::from_iter((0..count).flat_map(|_| TURNS.map(|(from, _)| from.into()))),
        Vec::from_iter((0..count).flat_map(|number| TURNS.map(|(_, word)| format!("{word}{number}")))),
    ] {
        let [defined, repeated] =
            [&defined, &repeated].map(|levels| Some(&levels[..]).filter(|_| cells.len() > count));
        let cells = Vec::from_iter(cells.iter().map(|cell| cell.as_str().into()));
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<ByteArrayType>().write_batch(&cells, defined, repeated).unwrap();
        column.close().unwrap();
    }
    group.close().and_then(|_| file.into_inner()).unwrap()
}

#[test]
fn a_pass_over_chats_gives_each_whole_and_only_its_answers_are_learned() {
    const CHATS: usize = 8000;
    // In a model of bytes, each of these turns ends as a document does.
    let template = "{% for m in messages %}{{ m.role }}:{{ m.content }}\x03{% endfor %}\
                    {% if add_generation_prompt %}assistant:{% endif %}";
    let row = |number: usize| {
        let turns = TURNS.map(|(from, word)| json!({ "from": from, "value": format!("{word}{number}") }));
        format!("{}\n", json!({ "turns": turns }))
    };
    let lines = String::from_iter((1000..CHATS).map(row)).into_bytes();
    let files = [("chats.jsonl".into(), lines), ("chats.parquet".into(), parquet_of_chats(1000))];
    let server = Server { files: files.into(), ..Server::default() };
    let shard = |(name, bytes): (&String, &Vec<u8>)| Shard {
        name: name.clone(),
        bytes: bytes.len() as u64,
        version: None,
    };
    let files = server.files.iter().map(shard).collect();
    let staging = tempfile::tempdir().unwrap();
    let job = StreamJob {
        chat_template: Some(&ChatTemplate::new(template.into()).unwrap().into()),
        column: "turns",
        tokenizer: &Tokenizer::Bytes,
        held_out: None,
        earlier_contributors: &[],
        staging: staging.path(),
    };
    let manifest = pin(&job, Listing { name: "chats".into(), hub: None, files }, &server).unwrap().manifest;
    let piece =
        async |digest: Digest| Some(std::fs::read(staging.path().join(digest.file_name())).ok()?.into());
    let files = futures::FutureExt::now_or_never(StreamFiles::of(&manifest, piece)).flatten().unwrap();
    let mut ids = Tokenizer::Bytes.encode(&files.held_out).unwrap();
    let (sampler, mut fetched) = (Sampler::new(files).unwrap(), BTreeSet::new());
    assert!(ids.len() > 1000 && sampler.parts() > 1);
    while (fetched.len() as u64) < sampler.parts() {
        let sample = sampler.sample(&server, 0, &fetched).unwrap();
        fetched.extend(sample.parts);
        ids.extend(sample.tokens.ids(0..sample.tokens.count()));
    }
    // What is learned is shown in capitals.
    let letter = |id: u32| if Token::is_learned(id) { (id as u8).to_ascii_uppercase() } else { id as u8 };
    let text = String::from_utf8(ids.into_iter().map(letter).collect()).unwrap();
    let mut chats = Vec::from_iter(text.split_terminator("\x03\x03"));
    chats.sort_by_key(|chat| chat["user:q".len()..].split('\x03').next().unwrap().parse::<usize>().unwrap());
    let expected = |n| format!("user:q{n}\x03assistant:A{n}\x03user:r{n}\x03assistant:B{n}");
    assert_eq!(chats.len(), CHATS);
    chats.into_iter().enumerate().for_each(|(number, chat)| assert_eq!(chat, expected(number)));
}

#[test]
fn no_wrong_bit_in_a_shard_of_chats_is_worse_than_an_error() {
    let (sound, staging) = (parquet_of_chats(12), tempfile::tempdir().unwrap());
    let template = "{% for m in messages %}{{ m.content }};{% endfor %}";
    let job = StreamJob {
        chat_template: Some(&ChatTemplate::new(template.into()).unwrap().into()),
        column: "turns",
        tokenizer: &Tokenizer::Bytes,
        held_out: None,
        earlier_contributors: &[],
        staging: staging.path(),
    };
    let has_upset_its_reader = |bit: &usize| {
        let (name, mut bytes) = (String::from("chats.parquet"), sound.clone());
        bytes[bit / 8] ^= 1 << (bit % 8);
        let files = vec![Shard { name: name.clone(), bytes: bytes.len() as u64, version: None }];
        let server = Server { files: [(name, bytes)].into(), ..Server::default() };
        pin(&job, Listing { name: "chats".into(), hub: None, files }, &server)
            .is_err_and(|why| why.to_string().contains("contradict each other"))
    };
    assert_ne!((0..8 * sound.len()).filter(has_upset_its_reader).count(), 0);
}
