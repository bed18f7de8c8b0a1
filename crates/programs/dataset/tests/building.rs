//! What a corpus holds once it is built.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs;
use std::path::Path;

use common::{folder_of, read};
use hivemesh_corpus::limits::VOLUME_BYTES;
use hivemesh_dataset::{BuildJob, Built, DatasetError, Input, Tokenizer, build, discard};
use serde_json::json;

/// Builds `book.txt` without `held.txt`, and gives the number of tokens that are left.
fn tokens_of(folder: &Path, tokenizer: &Tokenizer) -> u64 {
    let job = BuildJob {
        chat_template: None,
        inputs: &[Input { path: folder.join("book.txt"), weight: None }],
        column: "text",
        tokenizer,
        context: 64,
        held_out: Some(&folder.join("held.txt")),
        base: None,
        base_held_out: &[],
        earlier_contributors: &[],
        replicated_bytes: None,
        staging: &folder.join("staging"),
    };
    build(&job, &|_| {}).unwrap().manifest.tokens()
}

fn left_out(book: &str, held_out: &str) -> u64 {
    let [all, left] = [&"?".repeat(5000), held_out].map(|held_out| {
        tokens_of(
            folder_of(&[("book.txt", book.as_bytes()), ("held.txt", held_out.as_bytes())]).path(),
            &Tokenizer::Bytes,
        )
    });
    all - left
}

/// Each has 32 bytes, and no two have anything in common.
fn lines(count: u32) -> Vec<String> {
    (1..=count)
        .map(|line| format!("{:032x}", 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835_u128.wrapping_pow(line)))
        .collect()
}

/// As Llama 2's, it puts a space before each text.
fn sentencepiece() -> Tokenizer {
    let file = json!({
        "version": "1.0",
        "added_tokens": [{
            "id": 0, "content": "</s>", "special": true,
            "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
        }],
        "normalizer": { "type": "Sequence", "normalizers": [
            { "type": "Prepend", "prepend": "▁" },
            { "type": "Replace", "pattern": { "String": " " }, "content": "▁" },
        ] },
        "model": {
            "type": "BPE",
            "vocab": { "</s>": 0, "▁": 1, "a": 2, "<": 3, "/": 4, "s": 5, ">": 6 },
            "merges": [],
        },
    });
    Tokenizer::from_json(file.to_string().into()).unwrap()
}

#[test]
fn a_builds_record_goes_before_any_of_its_pieces() {
    let folder = folder_of(&[("staging/.progress", b"")]);
    let staging = folder.path().join("staging");
    // Some are older than the record and some newer, since folders list their files in either order.
    let pieces = Vec::from_iter((0..4000).map(|piece| staging.join(piece.to_string())));
    for half in pieces.chunks(2000) {
        fs::remove_file(staging.join(".progress"))
            .and_then(|()| fs::write(staging.join(".progress"), ""))
            .unwrap();
        half.iter().for_each(|piece| fs::write(piece, "").unwrap());
    }
    std::thread::scope(|scope| {
        let discarding = scope.spawn(|| discard(&staging));
        for piece in pieces.iter().cycle().take_while(|_| !discarding.is_finished()) {
            assert!(
                piece.exists() || !staging.join(".progress").exists(),
                "a kill now would leave a false record"
            );
        }
    });
    assert!(!staging.exists());
}

#[test]
fn a_held_out_passage_across_a_chunks_edge_is_left_out() {
    let (book, edge) = (lines(16_000).join(" "), 256 << 10);
    let held_out = format!("{0}{1}{0}", "?".repeat(2000), &book[edge - 75..edge + 25]);
    assert!(left_out(&book, &held_out) >= 100, "held-out text is trained on");
}

#[test]
fn held_out_text_with_other_line_endings_is_left_out() {
    let lines = lines(3000);
    assert!(
        left_out(&lines.join("\n"), &lines[1000..1200].join("\r\n")) >= 200 * 32,
        "held-out text is trained on"
    );
}

#[test]
fn an_exports_held_out_text_keeps_its_documents() {
    let lines = lines(3000);
    let book = String::from_iter(lines.iter().map(|line| json!({ "text": line }).to_string() + "\n"));
    assert_eq!(left_out(&book, &(lines[1000..1200].join("\x03") + "\x03")), 200 * 33);
}

#[test]
fn an_html_tag_is_not_the_end_of_text() {
    let tokens = sentencepiece().encode(b"<s>a</s> a\x03").unwrap();
    assert!(tokens.iter().filter(|&&token| token == 0).count() == 1, "a tag ended the document");
}

#[test]
fn a_long_text_gets_no_extra_tokens() {
    let tokens = sentencepiece().encode(vec!["a"; 40_000].join(" ").as_bytes()).unwrap();
    assert!(tokens.len() == 80_000, "it has extra tokens");
}

#[test]
fn utf8_that_was_appended_to_utf16_is_read_or_refused() {
    let wide = Vec::from_iter("\u{feff}The owl.\n".encode_utf16().flat_map(u16::to_le_bytes));
    let text = read("a.txt", &[&wide[..], &b"The hen!!\n".repeat(100)].concat());
    assert!(!text.is_ok_and(|text| !text.contains("hen")), "the UTF-8 is lost");
}

#[test]
fn a_title_as_wide_as_its_table_is_skipped() {
    assert_eq!(read("a.csv", b"Exported on,2027-01-09\n\nid,text\n1,owl\n").unwrap(), "owl¶");
}

#[test]
fn just_the_held_out_passage_is_left_out_wherever_the_edge_is_and_however_lines_end() {
    let lines = lines(16_000);
    for (ours, theirs) in [("\r\n", "\n"), ("\n", "\r"), ("\n", "\n")] {
        let (book, at_edge) = (lines.join(ours), (256 << 10) / (32 + ours.len()));
        for first in at_edge - 3..=at_edge + 1 {
            let passage = &lines[first..first + 3];
            assert_eq!(left_out(&book, &passage.join(theirs)), passage.join(ours).len() as u64);
        }
    }
}

#[test]
fn a_text_of_several_chunks_gets_no_extra_tokens_with_spaces_or_without() {
    for book in ["a ".repeat(300_000), "a".repeat(600_000)] {
        let folder = folder_of(&[("book.txt", book.as_bytes()), ("held.txt", &[b's'; 5000])]);
        assert_eq!(tokens_of(folder.path(), &sentencepiece()), 1 + 600_000 + 1);
    }
}

#[test]
fn tags_keep_their_letters_and_markers_stay_tokens() {
    let encode = |text: &str| sentencepiece().encode(text.as_bytes()).unwrap();
    assert_eq!(encode("a <s>a</s>"), [1, 2, 1, 3, 5, 6, 2, 3, 4, 5, 6]);
    let cases = [
        ("<s>USER: a ASSISTANT: a</s>USER: a ASSISTANT: a</s>", 2),
        ("<s><|prompt|>a</s><|answer|>", 1),
        ("a <s>a</s> <s>a</s>\n<s class=a>a</s>", 0),
        ("<s>a</s><s>a</s>\n<s> a </s> \x03", 4),
        ("<s>[INST] a [/INST] a</s>[INST] a <s>a</s> [/INST] a</s>", 2),
        ("a <s>\x03a</s> a", 2),
    ];
    for (text, ends) in cases {
        assert_eq!(encode(text).iter().filter(|&&token| token == 0).count(), ends, "{text}");
    }
}

#[test]
fn a_failure_to_write_or_to_read_keeps_the_finished_volumes_and_a_fault_in_the_data_does_not() {
    let folder =
        folder_of(&[("held.txt", &[b'?'; 5000]), ("more.txt", &b"the owl saw the hen ".repeat(1000))]);
    let path = |name| folder.path().join(name);
    let line = |number| format!("{number:031}\n");
    fs::write(path("book.txt"), String::from_iter((0..VOLUME_BYTES / 32 + 1000).map(line))).unwrap();
    let attempt = |meanwhile: &(dyn Fn() + Sync)| -> Result<Built, DatasetError> {
        let job = BuildJob {
            chat_template: None,
            inputs: &["book.txt", "more.txt"].map(|name| Input { path: path(name), weight: None }),
            column: "text",
            tokenizer: &Tokenizer::Bytes,
            context: 64,
            held_out: Some(&path("held.txt")),
            base: None,
            base_held_out: &[],
            earlier_contributors: &[],
            replicated_bytes: None,
            staging: &path("staging"),
        };
        build(&job, &|_| meanwhile())
    };
    // The second file is away by the time that its turn comes.
    let error = attempt(&|| _ = fs::rename(path("more.txt"), path("away"))).err();
    assert!(matches!(error, Some(DatasetError::Unreadable(..))), "{error:?}");
    fs::rename(path("away"), path("more.txt")).unwrap();

    fs::create_dir(path("staging/.progress.new")).unwrap();
    assert!(matches!(attempt(&|| {}), Err(DatasetError::Unwritable(..))));
    fs::remove_dir(path("staging/.progress.new")).unwrap();
    assert!(attempt(&|| {}).unwrap().resumed_tokens > VOLUME_BYTES as u64);

    fs::write(path("more.txt"), [0; 20_000]).unwrap();
    assert!(attempt(&|| {}).is_err() && !path("staging").exists());
}
