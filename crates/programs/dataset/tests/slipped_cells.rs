//! Tables in which another column's cells could be taken for the text, and sound ones that resemble them.
#![allow(clippy::unwrap_used)]

mod common;

use common::read;

const ROWS: usize = 3000;

fn text(row: usize) -> String {
    format!("The owl saw hen number {row} go down to the river")
}

/// A cell of the column with this name.
fn cell(name: &str, row: usize) -> String {
    match name {
        "text" | "body" => text(row),
        "mail" | "contact" => format!("reader{row}@example.org"),
        "phone" => format!("+44 20 7946 {row:04}"),
        "link" => format!("https://example.org/{row}"),
        "street" => format!("{row} Owl Lane"),
        "id" => row.to_string(),
        "remark" => ["Fine", "Not bad", "It is too long by half"][row * 7 % 11 % 3].into(),
        _ => ["Ann", "Bo Lind", "Cy"][row * 5 % 7 % 3].into(),
    }
}

/// `change` is given each row's number and its line.
fn table(header: &str, rows: std::ops::Range<usize>, change: impl Fn(usize, String) -> String) -> String {
    let line = |row| change(row, Vec::from_iter(header.split(',').map(|name| cell(name, row))).join(","));
    rows.fold(format!("{header}\n"), |table, row| table + &line(row) + "\n")
}

fn documents(rows: std::ops::Range<usize>) -> Result<String, String> {
    Ok(rows.map(|row| text(row) + "¶").collect())
}

#[test]
fn many_rows_with_a_line_break_in_a_cell_are_an_error_that_names_the_first() {
    let cases = [
        ("by,text,mail", "number "),
        ("by,text,phone", "number "),
        ("by,text,link,mail", "number "),
        ("id,text,mail", "number "),
        ("remark,by,text,link,mail", "number "),
        ("text,street,mail", "Owl "),
        ("by,text,mail", "to the "),
    ];
    for (header, before_break) in cases {
        for (every, first) in [(3, 2), (3, 0), (1, 0), (50, 49)] {
            for line_break in ["\n", "\r\n", "\n\n"] {
                let broken = |row, line: String| match row % every == first {
                    true => line.replace(before_break, &format!("{before_break}{line_break}")),
                    false => line,
                };
                let error = read("a.csv", table(header, 0..ROWS, broken).as_bytes()).map(drop);
                let words = format!("row {}: this seems to be the rest of the row above", first + 3);
                assert!(
                    error.as_ref().is_err_and(|error| error.contains(&words)),
                    "{header} {every}: {error:?}"
                );
            }
        }
    }
}

#[test]
fn a_few_broken_rows_give_no_other_column_even_among_trimmed_ones() {
    for trims in [false, true] {
        let change = |row, line: String| match row % 500 {
            7 => line.replace("number ", "number\n"),
            9 => line.replace("saw ", "saw\nthe\n"),
            _ if trims && row % 5 < 3 => line.rsplit_once(',').unwrap().0.into(),
            _ => line,
        };
        let text = read("a.csv", table("by,text,mail", 0..ROWS, change).as_bytes()).unwrap();
        assert!(!text.contains('@') && text.matches('¶').count() == ROWS);
    }
}

#[test]
fn a_line_break_in_the_last_column_gives_no_document() {
    let change = |row, line: String| if row % 3 == 1 { line + "\nother@example.org" } else { line };
    let error = read("a.csv", table("text,mail", 0..ROWS, change).as_bytes()).unwrap_err();
    assert!(error.contains("row 4: this seems to be the rest"), "{error}");
}

#[test]
fn rows_whose_empty_last_cells_are_left_out_are_all_read() {
    let patterns: [fn(usize) -> bool; 6] = [
        |_| true,
        |row| row % 3 != 0,
        |row| row % 2 == 0,
        |row| row * row % 13 < 9,
        |row| row > 5,
        |row| row < 2000,
    ];
    for header in
        ["by,text,mail", "by,text,remark", "remark,text,by", "text,remark", "text,by,mail", "mail,text,body"]
    {
        for (pattern, is_trimmed) in patterns.into_iter().enumerate() {
            let trim = |row, line: String| {
                if is_trimmed(row) { line.rsplit_once(',').unwrap().0.into() } else { line }
            };
            let text = read("a.csv", table(header, 0..ROWS, trim).as_bytes());
            assert!(
                text == documents(0..ROWS),
                "{header}, pattern {pattern}: {:?}",
                text.map(|text| text.len())
            );
        }
    }
}

#[test]
fn a_second_header_with_other_names_gives_its_own_text_or_an_error() {
    for first_rows in [3, 1500] {
        let joined = |second| {
            let tables = [("by,text,mail", 0..first_rows), (second, first_rows..ROWS)];
            read(
                "a.csv",
                tables.map(|(header, rows)| table(header, rows, |_, line| line)).concat().as_bytes(),
            )
        };
        for second in [
            "text,mail,author",
            "author,contact,text",
            "text,contact",
            "id,contact,author,text",
            "text,author,id",
        ] {
            assert!(joined(second) == documents(0..ROWS), "{second}");
        }
        for second in ["author,contact,body", "body,author,contact"] {
            let words = format!("row {}: there is no column \"text\"", first_rows + 2);
            assert!(joined(second).is_err_and(|error| error.contains(&words)), "{second}");
        }
        // Its rows look like the ends of broken ones.
        assert!(
            joined("body,contact").is_err_and(|error| error.contains(&format!("row {}:", first_rows + 3)))
        );
    }
}

#[test]
fn an_odd_row_of_short_cells_is_no_header() {
    for odd in [
        "text,ok,none\nBo,fine,n/a",
        "Bo,ok,none\nCy,42,none",
        "text,Hello,by\nCy,It is a fine day,a@example.org",
    ] {
        let rows = table("by,text,mail", 0..100, |_, line| line) + odd;
        let texts =
            String::from_iter(odd.lines().map(|line| format!("{}¶", line.split(',').nth(1).unwrap())));
        assert_eq!(read("a.csv", rows.as_bytes()), documents(0..100).map(|all| all + &texts));
    }
}
