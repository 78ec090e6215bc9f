//! The column `arguments`.

use crate::rules::{assert_refused, create_options, read_file};
use gerdt_jobs_file::Arguments;
use gerdt_types::JobSpec;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use std::process::Command;

fn read_cell(cell: &str) -> Result<Vec<JobSpec>, String> {
    let file = format!(
        "job_id,beneficiary,limit,step_limit,arguments\na,b,9,9,\"{}\"",
        cell.replace('"', "\"\"")
    );
    read_file(file, &create_options("EUR", &[], &[]))
}

#[test]
fn a_cell_is_split_at_whitespace_outside_quotes() {
    for (cell, expected) in [
        ("", &[][..]),
        ("-v  tiles/a.asc 3.5 . -", &["-v", "tiles/a.asc", "3.5", ".", "-"]),
        (r#"--name='a "b"' "" 'nan' '3,75' a#b"#, &[r#"--name=a "b""#, "", "nan", "3,75", "a#b"]),
    ] {
        assert_eq!(read_cell(cell).unwrap()[0].arguments, expected, "{cell}");
    }
}

#[test]
fn a_cell_that_would_mislead_the_model_is_refused() {
    for (cell, expected) in [
        ("in.txt > out.txt", "no shell"),
        (r"tiles\a.asc", "no shell"),
        ("*.asc", "no shell"),
        ("“a b”", "no shell"),
        ("'a b", "not closed"),
        ("a\nb", "control character"),
        ("--level nan", "missing value"),
        ("--level 3,75", "decimal comma"),
        ("'a@example.com'", "e-mail"),
        (&"a ".repeat(2001), "above the limit of 4000"),
    ] {
        assert_refused(read_cell(cell), expected);
    }
}

#[test]
fn each_joined_cell_is_one_argument() {
    let options = create_options("EUR", &["arguments=tile", "arguments=level"], &[]);
    let read_row = |row| {
        read_file(
            format!("job_id,beneficiary,limit,step_limit,level,tile\na,b,9,9,{row}"),
            &options,
        )
    };
    assert_eq!(read_row("3.5,'a b'").unwrap()[0].arguments, ["a b", "3.5"]);
    assert_refused(read_row("3.5,a b"), "one argument");
    assert_refused(read_row(",a"), "a value is required");
}

#[test]
fn accepted_texts_give_the_arguments_that_a_shell_gives() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let alphabet = Vec::from_iter("aé=-#~$\\*;  ''\"\"".chars());
    let (mut script, mut expected) = (String::new(), String::new());
    for _ in 0..5000 {
        let text = String::from_iter(
            (0..rng.random_range(0..9)).map(|_| alphabet.choose(&mut rng).unwrap()),
        );
        if let Ok(Arguments { words, .. }) = text.parse() {
            script += &format!("printf '[%s]' x {text}\n");
            expected.extend(["x".into()].iter().chain(&words).map(|word| format!("[{word}]")));
        }
    }
    let output = Command::new("sh").args(["-c", &script]).output().unwrap();
    assert!(script.lines().count() > 500 && String::from_utf8(output.stdout).unwrap() == expected);
}
