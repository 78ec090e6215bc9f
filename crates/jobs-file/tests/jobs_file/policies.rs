//! The columns of aggregate limits.

use gerdt_jobs_file::{JobsFileOptions, read_jobs, read_jobs_with_options};

/// Returns each job's policy as `id period limit`. `text` has only the headings and cells after `limit`.
fn read_policies(text: &str) -> Result<Vec<String>, String> {
    let lines = text.lines().enumerate().map(|(index, line)| match index {
        0 => format!("job_id,beneficiary,limit,{line}\n"),
        _ => format!("j{index},acme,5.00,{line}\n"),
    });
    let list =
        read_jobs(String::from_iter(lines).as_bytes(), None).map_err(|error| error.to_string())?;
    let policies = list.jobs.into_iter().map(|job| job.policy);
    Ok(Vec::from_iter(policies.map(|policy| {
        policy.map_or(String::new(), |row| {
            format!("{} {} {}", row.policy_id, row.period, row.aggregate_limit)
        })
    })))
}

#[test]
fn each_policy_and_period_has_one_limit_or_none() {
    for header in ["policy_id,period,aggregate_limit", "Policy ID,Policy Year,Aggregate Limit"] {
        let text =
            format!("{header}\nP1,2027,10\nP1,2028,\"1,200.50\"\nP2,2027,\n,,\nP1,2027,10.00");
        assert_eq!(
            read_policies(&text).unwrap(),
            ["P1 2027 10.00", "P1 2028 1200.50", "", "", "P1 2027 10.00"]
        );
    }
    assert_eq!(read_policies("policy_id\nP1").unwrap(), [""]);
}

#[test]
fn two_payers_share_a_policy_id_only_for_one_beneficiary_or_if_declared() {
    let read_parties = |second_parties: &str, allows_shared_policies| {
        let text = format!(
            "job_id,payer,beneficiary,limit,policy_id,period,aggregate_limit\n\
             j1,nord,acme,5,1001,2027,600\nj2,{second_parties},5,1001,2027,600"
        );
        let options = JobsFileOptions { allows_shared_policies, ..Default::default() };
        read_jobs_with_options(text.as_bytes(), None, &options).map_err(|error| error.to_string())
    };
    assert!(read_parties("sued,polder", false).unwrap_err().contains("--allow-shared-policies"));
    for (parties, is_declared) in
        [("sued,polder", true), ("sued,acme", false), ("nord,polder", false)]
    {
        read_parties(parties, is_declared).expect(parties);
    }
}

#[test]
fn a_limit_that_is_incomplete_or_contradicted_is_refused() {
    for (text, expected) in [
        ("policy_id,aggregate_limit\nP1,10", "missing column period"),
        ("period,aggregate_limit\n2027,10", "missing column policy_id"),
        ("policy_id,period,aggregate_limit\nP1,,10", "a value is required"),
        ("policy_id,period,aggregate_limit\n,2027,10", "a value is required"),
        ("policy_id,period,aggregate_limit\nP1,2027,0", "leave the cell empty"),
        ("policy_id,period,aggregate_limit\n017,2027,10\n17,2027,11", "line 2 gives"),
        ("policy_id,period,aggregate_limit\nP1,2027,10\nP1,2027,", "line 2 gives"),
        ("policy_id,period,aggregate_limit\nP1,\"2,027\",10", "digit groups"),
        ("policy_id,period,aggregate_limit\n=1+1,2027,10", "policy_id"),
        ("policy_id,period,aggregate_limit (千円)\nP1,2027,10", "states a scale"),
        // Without a limit it may be a model's return period.
        ("policy_id,period\nP1,100", "unknown column \"period\""),
    ] {
        let error = read_policies(text).unwrap_err();
        assert!(error.contains(expected), "{text}: {error}");
    }
}
