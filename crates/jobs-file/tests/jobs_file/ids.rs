//! Ids that a program may have respelled, and ids that resemble IBANs.

use crate::rules::{HEADER, assert_refused, read_file, read_rows};
use gerdt_jobs_file::JobsFileOptions;
use gerdt_types::JobSpec;

fn read_ids(ids: &[String], allows_unusual_ids: bool) -> Result<Vec<JobSpec>, String> {
    let rows = ids.iter().map(|id| format!("\"{}\",p,9,9,5\n", id.replace('"', "\"\"")));
    let options = JobsFileOptions { allows_unusual_ids, ..Default::default() };
    read_file(format!("{HEADER}\n{}", String::from_iter(rows)), &options)
}

#[test]
fn a_spelling_with_another_key_than_the_plain_id_needs_a_declaration() {
    for id in [
        "12345.0000000000",
        "22345,0",
        "3.2345678E7",
        "2,027",
        "2.027",
        "12\u{a0}345",
        "1'234'567",
        "12,345.00",
        "'00123",
        "\"00123\"",
        "'P-1'",
    ] {
        assert_refused(read_ids(&[id.into()], false), "--allow-unusual-ids");
        assert_eq!(read_ids(&[id.into()], true).unwrap()[0].name, id);
    }
    for id in ["12345.0", "1.10", "2027.001", "012.345", "1e7", "'s-Gravenhage", "O'Neill", "5\""] {
        assert_eq!(read_ids(&[id.into()], false).unwrap()[0].name, id);
    }
}

#[test]
fn a_uuid_is_no_iban() {
    let id = "bfe6aaee-c47d-4c5b-be66-309665326149";
    assert!(read_rows(&format!("{id},claim-{id},9,9,{id}")).is_ok());
    assert_refused(read_rows(&format!("j,{id} BE68539007547034,9,9,5")), "an IBAN");
}

#[test]
fn a_column_may_have_as_many_valid_check_digits_as_chance_explains() {
    let ids = Vec::from_iter((1..=3000).map(|index| format!("BE20270110{index:06}")));
    let valid_ids = Vec::from_iter(
        ids.iter().filter(|&id| read_ids(std::slice::from_ref(id), false).is_err()).cloned(),
    );
    assert_eq!(valid_ids.len(), 31);
    for count in [5, 300, 3000] {
        assert!(read_ids(&ids[..count], false).is_ok(), "{count}");
    }
    assert!(read_ids(&valid_ids[..1], true).is_ok());
    assert_refused(read_ids(&valid_ids, true), "an IBAN");
    assert_refused(read_ids(&[&valid_ids[4..], &ids[..300]].concat(), false), "an IBAN");
    assert_refused(
        read_ids(&[&ids[..], &["DE89370400440532013000".into()]].concat(), false),
        "an IBAN",
    );
}
