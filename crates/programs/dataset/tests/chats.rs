//! Which of a chat's bytes are learned. `python/tests/test_chat.py` holds the text and the tokens to `transformers`'.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::sync::Arc;

use futures::FutureExt;
use hivemesh_corpus::{Attachment, Digest, Manifest, Token, Tokens};
use hivemesh_dataset::{BuildJob, ChatTemplate, Input, Tokenizer, build, read_chats};
use serde_json::{Value, json};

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

/// The text of a row, and what of it is learned, or else why it is refused.
fn read_row(row: &Value, column: &str) -> Result<[String; 2], String> {
    let folder = tempfile::tempdir().unwrap();
    let chats = folder.path().join("chats.jsonl");
    fs::write(&chats, format!("{row}\n").repeat(2000)).unwrap();
    let template = format!("{{% if tools %}}{{{{ tools | tojson }}}}{{% endif %}}{TEMPLATE}");
    let template = Arc::new(ChatTemplate::new(template).unwrap());
    let text = read_chats(&chats, column, Some(&template)).map_err(|why| why.to_string())?;
    let ids = Tokenizer::Bytes.encode(&text[..text.len() / 2000]).unwrap();
    Ok([Tokenizer::Bytes.decode(&ids).unwrap(), learned(ids)])
}

#[test]
fn a_chat_is_the_same_in_each_of_the_usual_forms() {
    let [question, answer] =
        [json!({ "role": "user", "content": "Owls?" }), json!({ "role": "assistant", "content": "Hoot." })];
    let shared = json!([{ "from": "human", "value": "Owls?", "weight": null }, { "from": "gpt", "value": "Hoot.", "weight": 1.0 }]);
    let parts = json!({ "role": "assistant", "content": [{ "type": "text", "text": "Ho" }, { "type": "text", "text": "ot." }] });
    let tool = json!({ "name": "hoot\u{fdd1}" });
    for chat in [
        json!([question, answer]),
        json!([question, parts]),
        json!([question.to_string(), answer.to_string()]),
        shared.to_string().into(),
        shared,
    ] {
        let listed = "[{\"name\": \"hoot \"}]";
        for (tools, start) in [
            (Value::Null, ""),
            (json!("[]"), ""),
            (json!([tool]), listed),
            (json!([tool.to_string()]), listed),
            (json!([tool]).to_string().into(), listed),
        ] {
            let read = read_row(&json!({ "conversations": chat, "tools": tools }), "conversations").unwrap();
            assert_eq!(
                read,
                [&format!("{start}user: Owls?;\nassistant: Hoot.;\n\x03"), "Hoot.;"],
                "{chat} {tools}"
            );
        }
    }
    let wrong = json!({ "role": "assistant", "content": "Moo.", "weight": 0 });
    let [text, learned] =
        read_row(&json!({ "messages": [question, wrong, question, answer] }), "messages").unwrap();
    assert!(text.contains("Moo.") && learned == "Hoot.;", "{learned}");
}

#[test]
fn what_would_teach_something_other_than_the_chat_is_refused() {
    let question = json!({ "role": "user", "content": "Owls?" });
    for (row, why) in [
        (json!({ "messages": [question, { "role": "assistant", "text": "Hoot." }] }), "this is not a chat"),
        (json!({ "messages": [question, { "role": "assistant", "content": null }] }), "this is not a chat"),
        (json!({ "messages": [{ "from": "Ann", "value": "Owls?" }] }), "is from \"Ann\""),
        (json!({ "messages": [{ "role": "user", "content": [{ "type": "image" }] }] }), "such as an image"),
        (json!({ "messages": [question], "tools": "a hammer" }), "has no list"),
        (json!({ "messages": "[{'role': 'user', 'content': 'Owls?'}]" }), "as Python prints it"),
    ] {
        let refusal = read_row(&row, "messages").unwrap_err();
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn a_turn_that_ends_as_a_document_does_stays_in_its_chat_though_a_held_out_chat_has_it_too() {
    let folder = tempfile::tempdir().unwrap();
    let [chats, valid, staging] =
        ["chats.jsonl", "valid.jsonl", "staging"].map(|name| folder.path().join(name));
    fs::write(&chats, String::from_iter((0..500).map(|number| row("Count.", &number.to_string())))).unwrap();
    fs::write(&valid, row("Count.", "No.")).unwrap();
    let job = BuildJob {
        inputs: &[Input { path: chats, weight: None }],
        column: "messages",
        tokenizer: &Tokenizer::Bytes,
        chat_template: Some(&Arc::new(ChatTemplate::new(TEMPLATE.replace(';', "\x03")).unwrap())),
        context: 64,
        held_out: Some(&valid),
        base: None,
        base_held_out: &[],
        earlier_contributors: &[],
        replicated_bytes: None,
        staging: &staging,
    };
    build(&job, &|_| {}).unwrap();
    let files = fs::read_dir(&staging).unwrap().map(|file| fs::read(file.unwrap().path()).unwrap());
    let chunk = Tokens::new(files.max_by_key(Vec::len).unwrap().into(), 4);
    let text = Tokenizer::Bytes.decode(&Vec::from_iter(chunk.ids(0..chunk.count()))).unwrap();
    assert!(
        text == String::from_iter(
            (0..500).map(|number| format!("user: Count.\x03\nassistant: {number}\x03\n\x03"))
        )
    );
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

const RUNAWAYS: [(&str, &str); 5] = [
    ("{% for a in range(100000) %}{% for b in range(100000) %}{% endfor %}{% endfor %}", "steps"),
    ("{% for a in range(100000) %}{{ 'x' * 1000000 }}{% endfor %}", "64 MiB"),
    (
        "{% set n = namespace(s='x') %}{% for a in range(60) %}{%- set n.s = n.s ~ n.s -%}{% endfor %}",
        "64 MiB",
    ),
    ("{% set n = namespace(s=[1]) %}{% for a in range(60) %}{% set n.s = n.s + n.s %}{% endfor %}", "64 MiB"),
    ("{% set n = namespace(s=1) %}{% for a in range(60) %}{% set n.s = n.s, n.s %}{% endfor %}", "64 MiB"),
];

#[test]
fn a_template_that_runs_away_is_refused_at_the_first_chat_for_which_it_does() {
    let folder = tempfile::tempdir().unwrap();
    let chats = folder.path().join("chats.jsonl");
    fs::write(&chats, row("a", "b").repeat(2) + &row("go", "b").repeat(2000)).unwrap();
    for (runaway, limit) in RUNAWAYS {
        let why = ChatTemplate::new(format!("{runaway}{TEMPLATE}")).unwrap_err();
        assert!(why.contains(limit), "{why}");
        let template = format!("{{% if messages[0].content == 'go' %}}{runaway}{{% endif %}}{TEMPLATE}");
        let template = Arc::new(ChatTemplate::new(template).unwrap());
        let why = read_chats(&chats, "messages", Some(&template)).unwrap_err().to_string();
        assert!(why.contains("row 3") && why.contains(limit) && why.contains("--chat-template"), "{why}");
    }
}

#[test]
fn the_limits_change_nothing_that_a_template_says_of_a_long_chat() {
    let template = "{% set a, b = 'é%}', '=' %}{% set c | replace('x', 'y') %}x{% endset %}\
        {% raw %}{% set d = 1 %}{% endraw %}{{ a ~ b ~ c ~ '{% set e = 1 %}' }}{% set n = namespace(text='') %}\
        {% for m in messages %}{% for later in messages[loop.index:] %}{% if later.role == 'tool' %}!{% endif %}{% endfor %}\
        {% set n.text = n.text ~ m.content ~ ';' if m.content else '' %}{% endfor %}{{ n.text }}";
    let turns =
        [("user", "q"), ("assistant", "a")].map(|(role, text)| json!({ "role": role, "content": text }));
    let folder = tempfile::tempdir().unwrap();
    let chats = folder.path().join("chats.jsonl");
    fs::write(&chats, json!({ "messages": Vec::from_iter(turns.iter().cycle().take(1000)) }).to_string())
        .unwrap();
    let template = Arc::new(ChatTemplate::new(template.into()).unwrap());
    let ids = Tokenizer::Bytes.encode(&read_chats(&chats, "messages", Some(&template)).unwrap()).unwrap();
    assert_eq!(
        String::from_utf8(ids.into_iter().map(|id| id as u8).collect()).unwrap(),
        format!("{{% set d = 1 %}}é%}}=y{{% set e = 1 %}}{}\x03", "q;a;".repeat(500))
    );
}

/// It stops at 128 MiB, so that the test ends. See `journal/a-new-organisers-trial.md`.
#[test]
#[should_panic(expected = "it is not refused")]
fn known_bug_a_template_whose_macro_doubles_a_text_is_refused() {
    let doubles = "{% macro f(text, n) %}{% if n %}{{ f(text ~ text, n - 1) }}{% endif %}{% endmacro %}";
    assert!(
        ChatTemplate::new(format!("{doubles}{{{{ f('x' * 1048576, 7) }}}}{TEMPLATE}")).is_err(),
        "it is not refused"
    );
}
