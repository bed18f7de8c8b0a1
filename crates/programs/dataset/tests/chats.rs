//! Which of a chat's bytes are learned. `python/tests/test_chat.py` holds the text and the tokens to `transformers`'.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::sync::Arc;

use futures::FutureExt;
use hivemesh_corpus::{Attachment, Digest, Manifest, Token, Tokens};
use hivemesh_dataset::{BuildJob, ChatTemplate, Input, Tokenizer, build, read_chats};
use serde_json::json;

const TEMPLATE: &str = "{% for m in messages %}{{ m.role }}: {{ m.content }};\n{% endfor %}\
                        {% if add_generation_prompt %}assistant: {% endif %}";

fn row(question: &str, answer: &str) -> String {
    let messages = [("user", question), ("assistant", answer)]
        .map(|(role, content)| json!({ "role": role, "content": content }));
    format!("{}\n", json!({ "messages": messages }))
}

fn learned(ids: impl IntoIterator<Item = u32>) -> String {
    String::from_utf8(ids.into_iter().filter(|&id| Token::is_learned(id)).map(|id| id as u8).collect())
        .unwrap()
}

#[test]
fn a_users_words_are_never_learned_whatever_they_hold_and_a_turn_may_end_the_document() {
    let folder = tempfile::tempdir().unwrap();
    let [chats, template] = ["chats.jsonl", "template.jinja"].map(|name| folder.path().join(name));
    fs::write(&chats, row("a\u{fdd1}b\x03c", "yes\u{fdd0}!").repeat(2)).unwrap();
    for (source, answer) in
        [(TEMPLATE.into(), "yes !;"), (TEMPLATE.replace(';', "{{ eos_token }}"), "yes !\x03")]
    {
        fs::write(&template, source).unwrap();
        let template = Arc::new(ChatTemplate::read(&template, &Tokenizer::Bytes).unwrap());
        let text = read_chats(&chats, "messages", Some(&template)).unwrap();
        assert_eq!(learned(Tokenizer::Bytes.encode(&text).unwrap()), answer.repeat(2));
        assert_eq!(hivemesh_dataset::learned_bytes(&text), 2 * answer.len());
        let measured = Tokenizer::Bytes.measure(&text).unwrap();
        assert_eq!(measured.iter().map(|token| token.bytes as usize).sum::<usize>(), text.len());
    }
}

#[test]
fn added_chats_have_held_out_text_of_their_own_and_none_of_its_answers_is_learned() {
    const SECRET: &str = "Only the last chat should ever get this long answer, which is held out for scoring";
    let folder = tempfile::tempdir().unwrap();
    let [text, chats, staging] = ["text.txt", "chats.jsonl", "staging"].map(|name| folder.path().join(name));
    fs::write(&text, String::from_iter((0..5000).map(|line| format!("{line}\n")))).unwrap();
    let rows = (0..1000).map(|number| row(&format!("{number}?"), "fine"));
    let last = row("Last?", SECRET);
    fs::write(&chats, row("First?", &format!("<{SECRET}>")) + &last + &String::from_iter(rows) + &last)
        .unwrap();
    let template = Arc::new(ChatTemplate::new(TEMPLATE.into()).unwrap());
    let job = BuildJob {
        inputs: &[Input { path: text, weight: None }],
        column: "messages",
        tokenizer: &Tokenizer::Bytes,
        chat_template: None,
        context: 64,
        held_out: None,
        base: None,
        base_held_out: &[],
        earlier_contributors: &[],
        replicated_bytes: None,
        staging: &staging,
    };
    let first = build(&job, &|_| {}).unwrap().manifest;
    assert!(first.encode().unwrap().bytes.starts_with(b"hivemesh manifest"), "earlier releases read it");
    let inputs = &[Input { path: chats, weight: None }];
    let job = BuildJob { inputs, chat_template: Some(&template), base: Some(&first), ..job };
    let built = build(&job, &|_| {}).unwrap();
    let piece = |digest: Digest| fs::read(staging.join(digest.file_name())).ok();
    let manifest = Manifest::decode(&piece(built.digest).unwrap()).unwrap();
    assert_eq!(manifest, built.manifest);
    assert_eq!([0, 1].map(|source| manifest.token_bytes_of(source)), [1, 4]);
    assert_eq!(manifest.held_out_ends, first.held_out_ends);

    let attached = |name| {
        manifest
            .attachment(name, async |digest| Some(piece(digest)?.into()))
            .now_or_never()
            .flatten()
            .unwrap()
    };
    assert_eq!(attached(Attachment::ChatTemplate), TEMPLATE.as_bytes());
    let held_out = Token::FORMAT.decode(&attached(Attachment::AddedHeldOutTokens(1))).unwrap();
    assert_eq!(
        learned(held_out.iter().map(|token| token.id)).trim_start_matches("fine;"),
        format!("{SECRET};")
    );

    let files = fs::read_dir(&staging).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    let chunk = Tokens::new(files.max_by_key(Vec::len).unwrap().into(), 4);
    let ids = Vec::from_iter(chunk.ids(0..chunk.count()));
    assert_eq!(learned(ids.clone()).trim_end_matches("fine;"), "<>;");
    assert!(
        Tokenizer::Bytes
            .decode(&ids)
            .unwrap()
            .starts_with(&format!("user: First?;\nassistant: <{SECRET}>;\n\x03user: 0?"))
    );

    // The same files again are known by their tokens, even if their held-out text has been lost.
    for base_held_out in [&attached(Attachment::AddedHeldOutText(1))[..], &[]] {
        let again =
            build(&BuildJob { base: Some(&manifest), base_held_out, ..job }, &|_| {}).unwrap().manifest;
        assert!(again.is_same_text(&again.sources[1], &again.sources[2]));
    }
}
