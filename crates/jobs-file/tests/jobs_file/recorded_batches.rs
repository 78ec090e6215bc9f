//! A file that reproduces a batch on the ledger is accepted, whatever rules have been added since.

use crate::rules::{HEADER, assert_refused, create_options, read_file, read_rows};
use gerdt_jobs_file::JobsFileOptions;
use gerdt_types::{JobSpec, hash_jobs, hash_value};

/// Returns jobs with these ids, beneficiaries and inputs, and the limit 9.
fn create_jobs(rows: &[[&str; 3]]) -> Vec<JobSpec> {
    let job = read_rows("j,p,9,9,5").unwrap().remove(0);
    Vec::from_iter(rows.iter().map(|&[name, beneficiary, input]| JobSpec {
        name: name.into(),
        beneficiary: beneficiary.into(),
        input: input.into(),
        ..job.clone()
    }))
}

fn create_recorded_options(jobs: &[JobSpec], is_migrated_batch: bool) -> JobsFileOptions {
    JobsFileOptions {
        recorded_digest: Some(hash_jobs(jobs)),
        is_migrated_batch,
        is_production: true,
        ..create_options("EUR", &[], &[])
    }
}

#[test]
fn a_batch_of_release_0_6_0_accepts_its_file() {
    for (title, heading, row, expected) in [
        ("", "", "j,p,9,9,5", ["j", "p", "5"]),
        ("", "", "j,p,9,9,\"  12 1200\"", ["j", "p", "12 1200"]),
        ("", "", "j,p,9,9,  12 1200", ["j", "p", "12 1200"]),
        ("", "", r#"j,p,9,9,"{\"a\":4}""#, ["j", "p", r#"{\a\":4}""#]),
        ("", "", "'007, \"p\",9,9,5", ["'007", "\"p\"", "5"]),
        ("", "", "3.2345678E7,p,9,9,5\nTotal,1,9,,", ["3.2345678E7", "p", "5"]),
        ("Amounts in EUR m", ",payer_id,Remarks", "j,p,9,9,5,nord,jpy", ["j", "p", "5"]),
        ("", ",Aggregate limit (EUR)", "j,p,9,9,5,30", ["j", "p", "5"]),
    ] {
        let (file, jobs) = (format!("{title}\n{HEADER}{heading}\n{row}"), create_jobs(&[expected]));
        assert_eq!(read_file(&file, &create_recorded_options(&jobs, false)), Ok(jobs), "{row}");
        let other_jobs = create_jobs(&[["other", "p", "5"]]);
        assert!(read_file(&file, &create_recorded_options(&other_jobs, false)).is_err(), "{row}");
    }
}

#[test]
fn a_batch_of_release_0_5_0_accepts_its_file() {
    let rows = [
        ["Total", "jo@example.org", "nan"],
        ["007", "012", "DE89370400440532013000"],
        ["7", "12", "12 500"],
    ];
    let lines =
        rows.map(|[id, beneficiary, input]| format!("{id},{beneficiary},9,9,{input},high\n"));
    let (file, jobs) = (format!("{HEADER},priority\n{}", lines.concat()), create_jobs(&rows));
    assert_eq!(read_file(&file, &create_recorded_options(&jobs, true)), Ok(jobs.clone()));
    assert_refused(read_file(&file, &create_recorded_options(&jobs[1..], true)), "line 2");
}

#[test]
fn a_batch_keeps_the_reading_with_which_it_was_created() {
    let file = format!("{HEADER}\nj,p,9,9,\" 12\"");
    for input in ["12", " 12"] {
        let jobs = create_jobs(&[["j", "p", input]]);
        let options =
            JobsFileOptions { is_production: false, ..create_recorded_options(&jobs, false) };
        assert_eq!(read_file(&file, &options), Ok(jobs));
    }
}

#[test]
fn a_retry_accepts_the_file_of_its_original_even_if_that_is_cancelled() {
    let (file, jobs) = (format!("{HEADER}\n'007,p,9,9,5"), create_jobs(&[["'007", "p", "5"]]));
    for digest in [hash_jobs(&jobs), hash_value("cancelled jobs", &hash_jobs(&jobs))] {
        let options = JobsFileOptions { original_digest: Some(digest), ..Default::default() };
        assert_eq!(read_file(&file, &options), Ok(jobs.clone()));
    }
}
