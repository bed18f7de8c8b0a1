//! Files that could be read as other text than they hold.
#![allow(clippy::unwrap_used)]

mod common;

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringArray};
use arrow_ipc::MetadataVersion;
use arrow_ipc::writer::{IpcWriteOptions, StreamWriter};
use common::{folder_of, read, read_path};
use hivemesh_dataset::{Tokenizer, load_text};

fn arrow(batches: &[&[&str]]) -> Vec<u8> {
    arrow_with(IpcWriteOptions::default(), batches)
}

fn arrow_with(options: IpcWriteOptions, batches: &[&[&str]]) -> Vec<u8> {
    let batch = |rows: &[&str]| {
        RecordBatch::try_from_iter([("text", Arc::new(StringArray::from(rows.to_vec())) as ArrayRef)])
            .unwrap()
    };
    let mut writer = StreamWriter::try_new_with_options(Vec::new(), &batch(&[]).schema(), options).unwrap();
    batches.iter().for_each(|rows| writer.write(&batch(rows)).unwrap());
    writer.into_inner().unwrap()
}

#[test]
fn a_saved_dataset_is_the_shards_and_splits_that_it_lists() {
    let state: &[u8] = br#"{"_data_files": [{"filename": "data-00000-of-00001.arrow"}]}"#;
    let (kept, old) = (arrow(&[&["owl"]]), arrow(&[&["removed"]]));
    let folder = folder_of(&[
        ("dataset_dict.json", br#"{"splits": ["clean"]}"#),
        ("clean/state.json", state),
        ("clean/data-00000-of-00001.arrow", &kept),
        ("clean/data-00001-of-00002.arrow", &old),
        ("clean/cache-5e0c.arrow", &old),
        ("raw/state.json", state),
        ("raw/data-00000-of-00001.arrow", &old),
    ]);
    for path in ["", "clean", "clean/*.arrow"] {
        assert_eq!(read_path(&folder.path().join(path)).as_deref(), Ok("owl¶"), "{path}");
    }
    std::fs::remove_file(folder.path().join("clean/data-00000-of-00001.arrow")).unwrap();
    assert!(read_path(folder.path()).unwrap_err().contains("data-00000-of-00001.arrow"));

    let cache = folder_of(&[("dataset_info.json", b"{}"), ("rows.arrow", &kept), ("cache-5e0c.arrow", &old)]);
    assert_eq!(read_path(cache.path()).as_deref(), Ok("owl¶"));
}

#[test]
fn sparks_unfinished_tasks_are_left_out_and_a_delta_table_is_refused() {
    let row: &[u8] = b"{\"text\": \"owl\"}\n";
    let spark = folder_of(&[("part-0.json", row), ("_temporary/0/part-0.json", row)]);
    assert_eq!(read_path(spark.path()).as_deref(), Ok("owl¶"));
    let delta = folder_of(&[("part-0.json", row), ("_delta_log/0.json", b"{\"add\": 1}\n")]);
    assert!(read_path(delta.path()).unwrap_err().contains("Delta"));
    let blog = folder_of(&[("_posts/owl.md", b"owl")]);
    assert!(read_path(blog.path()).unwrap().starts_with("owl"));
}

#[test]
fn a_download_with_zeros_where_it_is_unfinished_is_refused() {
    let row = "The owl saw the hen.";
    let files = [
        ("a.arrow", arrow(&[&[row; 1000][..]; 20])),
        ("a.jsonl", format!("{{\"text\": \"{row}\"}}\n").repeat(20_000).into()),
        ("a.csv", format!("id,text\n{}", format!("1,{row}\n").repeat(20_000)).into()),
    ];
    for (name, whole) in files {
        assert_eq!(read(name, &whole).unwrap().matches('¶').count(), 20_000);
        let end = whole.len();
        let holes = (100_000..140_000).step_by(4096).map(|start| start..start + 4096);
        for hole in holes.chain([end / 2..end, end - 100..end]) {
            let mut bytes = whole.clone();
            bytes[hole.clone()].fill(0);
            assert!(read(name, &bytes).is_err_and(|error| error.contains("damaged")), "{name} {hole:?}");
        }
    }
}

#[test]
fn two_stray_quotes_swallow_no_rows() {
    for (separator, between) in [("\t", 0), ("\t", 400), (",", 400)] {
        let table = format!("id;text;by\n1;\"Who;a\n{}3;there?\";c\n", "2;goes;b\n".repeat(between));
        let error = read("a.tsv", table.replace(';', separator).as_bytes()).unwrap_err();
        assert!(error.contains("row 2") && error.contains("quote"), "{error}");
    }
    assert_eq!(read("a.tsv", b"id\ttext\n1\t\"if a:\n\tb\"\n").as_deref(), Ok("if a:\n\tb¶"));
    assert_eq!(read("a.csv", b"id,text\n1,\"Hi\nOwl, hen\"\n").as_deref(), Ok("Hi\nOwl, hen¶"));
}

#[test]
fn a_table_named_txt_is_read_as_one_named_tsv() {
    for top in ["Id\tText\tBy\n", "Posts of May\t\t\nid\ttext\tby\n"] {
        let folder = folder_of(&[("a.txt", format!("{top}1\towl\ta\n2\then\tb\n").as_bytes())]);
        for name in ["a.txt", "a.txt#text"] {
            assert_eq!(read_path(&folder.path().join(name)).as_deref(), Ok("owl¶hen¶"), "{top} {name}");
        }
        for name in ["a.txt#nosuch", "*.txt#nosuch"] {
            assert!(read_path(&folder.path().join(name)).unwrap_err().contains("no column \"nosuch\""));
        }
    }
    let one_column = folder_of(&[("a.txt", b"Text\nowl\nhen\n")]);
    assert_eq!(read_path(&one_column.path().join("a.txt#text")).as_deref(), Ok("owl¶hen¶"));
    let prose =
        "On reading\nsound, text, and pictures\nare, in short, all\nthat we have\nto go by\nin this.\n";
    assert_eq!(read("a.txt", prose.as_bytes()).as_deref(), Ok(prose));
}

#[test]
fn a_second_header_says_where_the_column_is_from_there_on() {
    for second in ["text,by\nhen,b", "\u{feff}by,text\nb,hen", "\u{feff}\"Text\",\"id\",\"By\"\nhen,2,b"] {
        let joined = format!("by,text\na,owl\nc,text\n{second}\n");
        assert_eq!(read("a.csv", joined.as_bytes()).as_deref(), Ok("owl¶text¶hen¶"), "{second}");
    }
}

#[test]
fn a_test_split_beside_its_training_split_is_not_trained_on() {
    let row = |word: &str| format!("{{\"text\": \"{word}\"}}\n").repeat(10_000).into_bytes();
    let (owls, hens) = (row("owl"), row("hen"));
    let layouts: [&[(&str, &[u8])]; 3] = [
        &[("wiki.jsonl", &owls), ("wiki-test.jsonl", &hens)],
        &[("training_data/wiki_train.jsonl", &owls), ("training_data/wiki_test.jsonl", &hens)],
        &[
            ("snapshots/a/train.jsonl", &owls),
            ("snapshots/a/test.jsonl", &hens),
            ("blobs/1", &owls),
            ("blobs/2", &hens),
            ("refs/main", b"a"),
        ],
    ];
    for files in layouts {
        let text = load_text(folder_of(files).path(), None, "text").unwrap();
        assert!([text.train, text.held_out].concat() == b"owl\x03".repeat(10_000), "{}", files[0].0);
    }
}

#[test]
fn a_file_whose_writer_was_cut_off_is_refused() {
    let stream = arrow(&[&["owl"]]);
    for (name, bytes) in [("a.arrow", &stream[..stream.len() - 8]), ("a.jsonl.gz", b""), ("a.jsonl.zst", b"")]
    {
        assert!(read(name, bytes).is_err_and(|error| error.contains("damaged")), "{name}");
    }
}

#[test]
fn an_unquoted_separator_cuts_no_text_short() {
    assert!(read("a.csv", b"id,text,note\n1,Owls, hens,\n").unwrap_err().contains("this row has 4"));
}

const PRUNED: &str = r#"{"version": "1.0", "added_tokens": [], "model": {"type": "BPE", "vocab": {"a": 0, "b": 2}, "merges": []}}"#;

#[test]
fn an_added_end_of_text_takes_no_words_id() {
    let tokenizer = Tokenizer::from_json(PRUNED.into()).unwrap().with_end_of_text().unwrap();
    assert_eq!(tokenizer.encode(b"ab\x03").unwrap(), [0, 2, 3]);
}

#[test]
fn a_tokenizer_may_have_a_byte_order_mark() {
    let marked = format!("\u{feff}{PRUNED}");
    for bytes in [marked.encode_utf16().flat_map(u16::to_le_bytes).collect(), marked.into_bytes()] {
        let folder = folder_of(&[("tokenizer.json", &bytes)]);
        assert_eq!(Tokenizer::read(Some(folder.path())).unwrap().json(), PRUNED.as_bytes());
    }
}

#[test]
fn what_only_resembles_a_header_a_table_or_a_cache_is_read_as_it_is() {
    let rows = b"id,type,title,text\n1,text,Title,owl\n2,link,Other,hen\n";
    assert_eq!(read("a.csv", rows).as_deref(), Ok("owl¶hen¶"));
    for page in
        ["Keys\n|Key|Text|\n|-|-|\n|a|owl|\n", "Key|Text\n:-|--\na|owl\n", "Keys\nKey\tText\na\towl\n"]
    {
        assert_eq!(read("a.md", page.as_bytes()).as_deref(), Ok(page));
    }
    let tree = folder_of(&[("blobs/a", b"owl"), ("notes/a", b"hen"), ("snapshots/a", b"fox")]);
    let text = read_path(tree.path()).unwrap();
    assert!(["owl", "hen", "fox"].iter().all(|word| text.contains(word)), "{text}");
}

#[test]
fn an_arrow_stream_from_before_0_15_is_read_if_it_was_closed() {
    let old =
        arrow_with(IpcWriteOptions::try_new(8, true, MetadataVersion::V4).unwrap(), &[&["owl"], &["hen"]]);
    assert_eq!(read("a.arrow", &old).as_deref(), Ok("owl¶hen¶"));
    assert!(read("a.arrow", &old[..old.len() - 4]).unwrap_err().contains("never closed"));
}

#[test]
fn a_needless_separator_at_a_rows_end_changes_nothing() {
    for table in ["id,text,by\n1,owl,a,\n2,hen,,\n", "text,by\nowl,a\nhen,b,,\n"] {
        assert_eq!(read("a.csv", table.as_bytes()).as_deref(), Ok("owl¶hen¶"), "{table}");
    }
    assert!(read("a.csv", b"id,text,note\n1,2,000 owls,\n2,hen,\n").unwrap_err().contains("this row has 4"));
}

#[test]
fn a_quoted_cell_whose_lines_resemble_rows_is_read_if_the_table_shows_that_they_are_none() {
    let verse = ["the owl, the hen"; 30].join("\n");
    assert_eq!(read("a.csv", format!("id,text\n1,\"{verse}\"\n").as_bytes()), Ok(verse + "¶"));
    assert_eq!(read("a.tsv", b"id\ttext\n1\t\"Birds\nowl\then\"\n").as_deref(), Ok("Birds\nowl\then¶"));
    let escaping = b"by\ttext\na\t\"Birds\nowl\then\"\nb\t\"5\"\" nails\"\n";
    assert_eq!(read("a.tsv", escaping).as_deref(), Ok("Birds\nowl\then¶5\" nails¶"));
}

#[test]
fn a_footer_is_left_out_and_trimmed_rows_are_not() {
    let (table, owls) = (format!("text\tn\n{}", "owl\t1\n".repeat(40)), "owl¶".repeat(40));
    assert_eq!(read("a.tsv", b"id\ttext\tnote\n1\towl\ta\n2\then\n").as_deref(), Ok("owl¶hen¶"));
    let joined = format!("{table}(40 rows)\n\t\nTime: 2 ms\n").repeat(2);
    assert_eq!(read("a.tsv", joined.as_bytes()), Ok(owls.repeat(2)));
    assert_eq!(read("a.tsv", format!("{table}hen\nfox\t2\nelk\n").as_bytes()), Ok(owls + "hen¶fox¶elk¶"));
}

#[test]
fn a_wide_title_is_told_from_a_header_by_the_gap_below_it() {
    for top in ["Exported on,today\r\n\r\n", "Exported on,today\r\nBy,us\r\n,\r\n"] {
        assert_eq!(read("a.csv", format!("{top}id,text\r\n1,owl\r\n").as_bytes()).as_deref(), Ok("owl¶"));
    }
    assert!(read("a.csv", b"kind,body\n\ntext,owl\n\nimage,cat\n").unwrap_err().contains("no column"));
}

#[test]
fn utf16_is_refused_only_if_it_goes_on_in_utf8() {
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let wide = |text: &str| Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(order));
        for appended in ["The hen.\n".into(), "сова видит кота, ".repeat(20), "猫头鹰看见了母鸡。".repeat(20)]
        {
            for (name, start) in
                [("a.txt", "The owl.\r\n"), ("a.csv", "text\nowl\n"), ("a.jsonl", "{\"text\": \"a\"}\n")]
            {
                let error = read(name, &[&wide(start), appended.as_bytes()].concat()).unwrap_err();
                assert!(error.contains("goes on in UTF-8") && !error.contains("damaged"), "{error}");
            }
        }
        for sound in
            ["あいうえおかきくけこ…", "╔═══╦═══╗", "ਸਤਿ", "上", "……", "山上有人，天上有月。", "안녕하세요"]
        {
            assert_eq!(read("a.txt", &wide(&sound.repeat(50))), Ok(sound.repeat(50)));
        }
    }
}

#[test]
fn only_the_main_revision_in_the_hubs_cache_is_read() {
    let cache = folder_of(&[
        ("snapshots/a/rows.csv", b"text\nhen"),
        ("snapshots/b/rows.csv", b"text\nowl"),
        ("blobs/1", b"text\nowl"),
        ("refs/main", b"b"),
    ]);
    for path in ["", "snapshots", "snapshots/*/*.csv", "snapshots/b"] {
        assert_eq!(read_path(&cache.path().join(path)).as_deref(), Ok("owl¶"), "{path}");
    }
    assert_eq!(read_path(&cache.path().join("snapshots/a")).as_deref(), Ok("hen¶"));
    std::fs::remove_file(cache.path().join("refs/main")).unwrap();
    assert!(read_path(cache.path()).unwrap_err().contains("several revisions"));
}

#[test]
fn a_sentence_that_lists_the_columns_name_is_no_header() {
    for separator in ["\t", ";", "|"] {
        let table = "id~text\n1~Yes, owls\n2~Images, text, and video\n3~No, hens\n".replace('~', separator);
        assert_eq!(
            read("a.tsv", table.as_bytes()).as_deref(),
            Ok("Yes, owls¶Images, text, and video¶No, hens¶")
        );
    }
}

#[test]
fn a_second_header_may_have_other_columns() {
    let joined = |second: &str| read("a.csv", format!("id,text,by\n1,owl,a\n{second}\n").as_bytes());
    for second in ["text,by\nhen,b", "by,url,n,text\nb,c,2,hen"] {
        assert_eq!(joined(second).as_deref(), Ok("owl¶hen¶"), "{second}");
    }
    assert!(joined("id,by\n2,b").unwrap_err().contains("row 3: there is no column"));
}

#[test]
fn a_row_that_has_some_of_the_headers_names_is_data() {
    for table in [
        "type,rating,text\ntext,3,owl\ntext,NA,ok\ntext,1,hen\n",
        "user,type,text\nbot,text,owl\nuser,text,ok\nbot,text,hen\n",
    ] {
        assert_eq!(read("a.csv", table.as_bytes()).as_deref(), Ok("owl¶ok¶hen¶"));
    }
}

#[test]
fn a_second_header_of_the_same_width_may_have_other_names() {
    let text = read("a.csv", b"id,text,by\n1,owl,a\ntext,by,url\nhen,b,c\n");
    assert_eq!(text.as_deref(), Ok("owl¶hen¶"));
}

#[test]
fn a_row_that_a_line_break_has_cut_in_two_gives_no_other_column() {
    for (name, table) in [
        ("a.csv", "by,text,mail\na,owl,x\nb,first\rsecond,y\n"),
        ("a.csv", "by,text,mail\r\na,owl,x\r\nb,first\rsecond,y\r\n"),
        ("a.tsv", "by\ttext\tlabel\na\towl\t0\nb\tfirst\nsecond\t1\n"),
        ("a.tsv", "id\ttext\tmail\n1\towl\tx\n2\tfirst\nsecond\ty\n3\then\tz\n"),
    ] {
        let error = read(name, table.as_bytes()).unwrap_err();
        assert!(error.contains("the rest of the row above"), "{error}");
    }
    for end in ["\r", "\r\n", "\r\r\n", "\n"] {
        let trimmed = ["by,text,mail", "a,owl", "b,hen,x", "c,fox", ""].join(end);
        assert_eq!(read("a.csv", trimmed.as_bytes()).as_deref(), Ok("owl¶hen¶fox¶"), "{end:?}");
    }
}

#[test]
fn a_table_that_ends_in_the_middle_of_a_row_is_refused() {
    let error = read("a.csv", b"id,text,label\n1,owl,a\n2,he").unwrap_err();
    assert!(error.contains("row 3") && error.contains("middle of a row"), "{error}");
    for whole in ["id,text,label\n1,owl,a\n2,hen,b", "id,text,label\n1,owl\n3,,a\n2,hen"] {
        assert_eq!(read("a.csv", whole.as_bytes()).as_deref(), Ok("owl¶hen¶"));
    }
}

#[test]
fn a_test_split_is_left_out_whatever_the_folders_above_it_are_named() {
    let (owl, hen): (&[u8], &[u8]) = (b"{\"text\": \"owl\"}\n", b"{\"text\": \"hen\"}\n");
    for (train, test) in [
        ("training_data/wiki.train.txt", "training_data/wiki.valid.txt"),
        (
            "training_data/train-00000-of-00001-3fa9c01be7.jsonl",
            "training_data/test-00000-of-00001-d41d8cd98f.jsonl",
        ),
        ("training/wiki_train/0.jsonl", "training/wiki_test/1.jsonl"),
    ] {
        let text =
            load_text(folder_of(&[(train, &owl.repeat(10_000)), (test, hen)]).path(), None, "text").unwrap();
        assert!([text.train, text.held_out].concat() == b"owl\x03".repeat(10_000), "{test}");
    }
}

#[test]
fn a_table_named_txt_may_have_long_rows_a_title_or_trimmed_rows() {
    let book = "the owl saw the hen\n".repeat(5000);
    for (table, text) in [
        (format!("id\ttext\n1\t\"{book}\"\n2\then\n"), format!("{book}¶hen¶")),
        ("Exported on Monday\r\n\r\nid\ttext\r\n1\towl\r\n2\then\r\n".into(), "owl¶hen¶".into()),
        (format!("id\ttext\tnote\n{}", "1\towl\n2\then\ta\n".repeat(9)), "owl¶hen¶".repeat(9)),
    ] {
        assert!(read("a.txt", table.as_bytes()) == Ok(text), "{}", &table[..20]);
    }
}

#[test]
fn a_bad_line_counts_for_all_the_rows_that_it_hides() {
    let (row, rows) = ("{\"text\": \"owl\"}", 1000);
    let sound = format!("{row}\n").repeat(rows);
    for line in [format!("[{}]", vec![row; rows].join(", ")), vec![row; rows].join("\r")] {
        let error = read("a.jsonl", format!("{sound}{line}\n").as_bytes()).unwrap_err();
        assert!(error.contains("row 1001") && error.contains("1000"), "{error}");
    }
    assert_eq!(
        read("a.jsonl", format!("{sound}{{\"text\": \"he{row}\n").as_bytes()),
        Ok("owl¶".repeat(rows))
    );
}

#[test]
fn sound_files_that_resemble_broken_ones_are_read() {
    let page = format!(
        "# Format\n\nid,text,label\n1,owl,a\n\n{}",
        "The owl,it is said,sees\nThe hen, too\n".repeat(9)
    );
    assert_eq!(read("a.md", page.as_bytes()), Ok(page));
    let unrated = "text,rating,reply\nowl,5,a\nhen,N/A\nfox,N/A\nelk,4,b\n";
    assert_eq!(read("a.csv", unrated.as_bytes()).as_deref(), Ok("owl¶hen¶fox¶elk¶"));
    assert_eq!(read("a.csv", b"id,text,by\n1,owl,a\n2,\"hen\"").as_deref(), Ok("owl¶hen¶"));
    for footer in ["Total,4500", "2027-01-09"] {
        let table = format!("id,n,text\n{}{footer}", "1,2,owl\n".repeat(40));
        assert_eq!(read("a.csv", table.as_bytes()), Ok("owl¶".repeat(40)));
    }
    for bad in [
        format!("{{\"n\": NaN, \"words\": [{}]}}", ["{\"text\": \"a\"}"; 40].join(",")),
        format!("{:?}", [1; 50]),
    ] {
        let rows = format!("{}{bad}\n", "{\"text\": \"owl\"}\n".repeat(1000));
        assert_eq!(read("a.jsonl", rows.as_bytes()), Ok("owl¶".repeat(1000)));
    }
}
