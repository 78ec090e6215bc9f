//! Which files an export writes when the run, its bank details or the rules change meanwhile.

use crate::{bank_messages::*, exchange::*, forged_runs::*, mock::*, saved_writes::*, settle::*};
use gerdt_client::BatchError;
use gerdt_evidence::{PaymentChecks, export_evidence, verify_evidence};
use gerdt_settlement::{
    ErrorKind, ExportError, ExportRequest, HasErrorKind, SettleError, SettleEvent, SettleOutcome,
    SettleRequest, SubmissionError, settle_batch,
};
use gerdt_types::{tables::*, *};
use std::{fs, io::Write, os::fd::AsRawFd, path::PathBuf};

const FIRST_IBAN: &str = "NL91ABNA0417164300";
const CORRECTED_IBAN: &str = "DE75512108001245126199";

async fn verify_files(exchange: &Exchange, checks: PaymentChecks) -> Result<(), String> {
    let bundle = export_evidence(&exchange.client, create_signer(0).get_account(), "night").await;
    let evidence = verify_evidence(&bundle.unwrap(), exchange.client.get_genesis()).unwrap();
    evidence.reconcile_files(&checks).map(drop).map_err(|error| error.to_string())
}

fn create_night_request(export: ExportRequest) -> SettleRequest {
    SettleRequest { export, cutoff: None, evidence_path: None }
}

#[tokio::test]
async fn settle_pays_the_accounts_that_the_bank_details_have_at_its_export() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[100], None);
    exchange.settle_batch(&night).await.unwrap();
    let (submission, request) =
        (create_submission(&night), create_night_request(exchange.create_bank_export()));
    let summary = settle_batch(&exchange.client, &submission, &request, |event| {
        if matches!(event, SettleEvent::Exporting) {
            let details = BANK_DETAILS.replace(FIRST_IBAN, CORRECTED_IBAN);
            fs::write(exchange.get_path("bank.csv"), details).unwrap();
        }
    });
    run_with_timeout(summary).await.unwrap();
    assert!(fs::read_to_string(&request.export.output_path).unwrap().contains(CORRECTED_IBAN));
    settle_night(&exchange, &night, &request).await.unwrap();
}

#[tokio::test]
async fn settle_keeps_piped_bank_details_through_an_outage() {
    let exchange = Exchange::start(create_genesis()).await;
    let night = create_night("night", 1, &[100], None);
    exchange.settle_batch(&night).await.unwrap();
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(BANK_DETAILS.as_bytes()).unwrap();
    drop(writer);
    let bank_details_path = Some(PathBuf::from(format!("/dev/fd/{}", reader.as_raw_fd())));
    let request =
        create_night_request(ExportRequest { bank_details_path, ..exchange.create_bank_export() });
    exchange.network.set_all_faults(Fault::Unavailable);
    let submission = create_submission(&night);
    let summary = settle_batch(&exchange.client, &submission, &request, |event| {
        if matches!(event, SettleEvent::Progress(Err(_))) {
            exchange.network.set_all_faults(Fault::None);
        }
    });
    run_with_timeout(summary).await.unwrap();
    assert!(fs::read_to_string(&request.export.output_path).unwrap().contains(FIRST_IBAN));
}

#[tokio::test]
async fn settle_accepts_only_the_first_or_the_current_options_of_its_batch() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("first", 1, &[100], create_event("flood"))).await.unwrap();
    exchange.export_amounts("first", "run").await;
    let mut night = create_night("night", 2, &[150], create_event("flood"));
    exchange.settle_batch(&night).await.unwrap();
    let request = create_settle_request(&exchange, "night", None);
    let error = settle_night(&exchange, &night, &request).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::NeedsDecision);
    exchange.declare_event(1, create_correction("first"), &[]).await.unwrap();
    for event in [create_event("flood"), create_correction("first"), None] {
        night.event = event;
        let summary = settle_night(&exchange, &night, &request).await.unwrap();
        assert_eq!((summary.outcome, &*summary.export.total), (SettleOutcome::Complete, "0.50"));
    }
    for event in [create_event("storm"), create_retry("first")] {
        night.event = event;
        let error = settle_night(&exchange, &night, &request).await.unwrap_err().to_string();
        assert!(error.contains("already exists with another --event"), "{error}");
    }
    (night.event, night.verifiers) = (None, vec![RECIPIENT]);
    let error = settle_night(&exchange, &night, &request).await.unwrap_err();
    assert!(matches!(
        error,
        SettleError::Submission(SubmissionError::Batch(BatchError::Conflict { .. }))
    ));
}

#[tokio::test]
async fn settle_refuses_a_night_that_could_get_no_file_before_it_spends_anything() {
    let exchange = Exchange::start(create_genesis()).await;
    let mut night = create_night("night", 1, &[1; MAX_RUN_FILE_COUNT + 1], None);
    night.jobs.iter_mut().for_each(|job| job.payer = Some(job.name.clone()));
    let request = create_settle_request(&exchange, "night", Some("2020-01-01T00:00Z"));
    let error = settle_night(&exchange, &night, &request).await.unwrap_err().to_string();
    assert!(error.contains("501 payers"), "{error}");

    let details =
        "beneficiary,name,iban\nus,A,CH9300762011623852957\npayee,B,CH9300762011623852957\n";
    fs::write(exchange.get_path("bank.csv"), details).unwrap();
    let request = SettleRequest { export: exchange.create_bank_export(), ..request };
    let result = settle_night(&exchange, &create_night("night", 1, &[1], None), &request).await;
    assert!(result.unwrap_err().to_string().contains("needs a bic"));
    assert_eq!(exchange.network.get_balance(create_signer(0).get_account()), BALANCE);

    exchange.settle_batch(&night).await.unwrap();
    exchange.assert_stops("night", "hold the jobs of some payers").await;
    exchange.settle_batch(&create_night("swiss", 2, &[1], None)).await.unwrap();
    let request = ExportRequest { batch_id: "swiss".into(), ..request.export };
    assert!(exchange.export_run(&request).await.unwrap_err().to_string().contains("needs a bic"));
    let details = "beneficiary,name,iban,bic\nus,A,CH9300762011623852957,TESTCHZZ\npayee,B,CH9300762011623852957,\n";
    fs::write(exchange.get_path("bank.csv"), details).unwrap();
    exchange.export_run(&request).await.unwrap();
}

#[tokio::test]
async fn a_rejected_file_is_neither_written_nor_verified_and_blocks_no_other() {
    let exchange = Exchange::start(create_genesis()).await;
    let mut night = create_night("night", 1, &[100, 900], None);
    night.jobs[0].beneficiary = "closed".into();
    exchange.settle_batch(&night).await.unwrap();
    let write_details =
        |iban| fs::write(exchange.get_path("bank.csv"), format!("{BANK_DETAILS}closed,C,{iban}\n"));
    write_details(FIRST_IBAN).unwrap();
    let request =
        ExportRequest { max_file_payments: 1.try_into().ok(), ..exchange.create_bank_export() };
    let [rejected, lost] = exchange.export_run(&request).await.unwrap().files.try_into().unwrap();
    let report = create_status_report(&rejected.totals.message_id, "RJCT", &[]);
    exchange.reconcile_texts(&[&report], true).await;
    let create_checks =
        |path: &PathBuf| PaymentChecks { paths: vec![path.clone()], ..Default::default() };
    let error = verify_files(&exchange, create_checks(&rejected.path)).await.unwrap_err();
    assert!(error.contains("has rejected or returned this whole file"), "{error}");

    write_details(CORRECTED_IBAN).unwrap();
    [&rejected.path, &lost.path].into_iter().try_for_each(fs::remove_file).unwrap();
    let summary = exchange.export_run(&request).await.unwrap();
    assert_eq!((&summary.files, summary.payable_count), (&vec![lost.clone()], 1));
    assert!(!rejected.path.exists());
    verify_files(&exchange, create_checks(&lost.path)).await.unwrap();
}

#[tokio::test]
async fn a_run_that_is_cancelled_during_a_second_opinion_gets_no_file() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 1, &[900, 100], None)).await.unwrap();
    exchange.decide_payments(0, select_jobs(&[1]), PaymentDecision::Hold).await.unwrap();
    let request = exchange.create_export("night", "run");
    exchange.export_run(&request).await.unwrap();
    fs::remove_file(&request.output_path).unwrap();
    // Only the execution reads the program, and it waits for that until the run is cancelled.
    let (sender, mut receiver) = tokio::sync::watch::channel(false);
    let forge_reply = move |chain: &Chain, query: &api::Query| {
        let prefix = ProgramChunks::get_prefix_range(&()).start;
        let is_cancelled =
            chain.get_state().get_row::<PaymentLogs>(&create_signer(0).get_account());
        let is_cancelled = is_cancelled.unwrap().unwrap().sequence > 3;
        if !is_cancelled && query.ranges.iter().any(|range| range.start.starts_with(&prefix)) {
            sender.send_replace(true);
            return Vec::new();
        }
        encode(&chain.create_reply(chain.get_height(), query))
    };
    exchange.network.set_all_faults(Fault::Forge(std::sync::Arc::new(forge_reply)));
    let request = ExportRequest { min_executions: 2.try_into().ok(), ..request };
    let cancellation = async {
        receiver.wait_for(|&is_executing| is_executing).await.unwrap();
        let entry = PaymentEntry::RunVerdict {
            run_sequence: 3,
            verdict: RunVerdict::Cancel,
            keys: Vec::new(),
        };
        let (mut chain, owner) = (exchange.network.chain.lock(), create_signer(0).get_account());
        let rows = [
            (PaymentEntries::encode_key(&(0, 4)), encode(&(chain.get_height(), entry))),
            (
                PaymentLogs::encode_key(&owner),
                encode(&PaymentLog { sequence: 4, pending_run: None }),
            ),
        ];
        chain.commit_state(&rows.into_iter().map(|(key, value)| (key, Some(value))).collect());
    };
    let (result, ()) = tokio::join!(exchange.export_run(&request), cancellation);
    assert!(matches!(result, Err(ExportError::Cancelled(_))), "{result:?}");
    assert!(!request.output_path.exists());
}

#[tokio::test]
async fn a_failed_read_after_a_run_has_got_its_accounts_is_an_unknown_outcome() {
    let exchange = Exchange::start(create_genesis()).await;
    exchange.settle_batch(&create_night("night", 1, &[100], None)).await.unwrap();
    exchange.export_amounts("night", "run").await;
    fail_reads_after(&exchange.network, |state| {
        state.get_row::<PaymentEntries>(&(0, 3)).unwrap().is_some()
    });
    let request = ExportRequest {
        output_path: exchange.get_path("run.xml"),
        ..exchange.create_bank_export()
    };
    let error = exchange.export_run(&request).await.unwrap_err();
    assert_eq!(error.get_kind(), ErrorKind::UnknownOutcome, "{error}");
}

/// Returns a chain of release 0.5.0 whose batch `night` has the migrated run `forged`, and its export.
async fn start_migrated_exchange(details: &str) -> (Exchange, ExportRequest) {
    let exchange = Exchange::start(Genesis { protocol_version: 5, ..create_genesis() }).await;
    let commit_row = |key, value| {
        exchange.network.chain.lock().commit_state(&Changes::from([(key, Some(value))]))
    };
    commit_row(ActiveProtocolVersion::encode_key(&()), encode(&PROTOCOL_VERSION));
    exchange.settle_batch(&create_night("night", 1, &[100], None)).await.unwrap();
    record_run(&exchange, 0, create_chunk(100), |_| {}).await;
    commit_row(MigratedRuns::encode_key(&(0, 2)), encode(&false));
    fs::write(exchange.get_path("bank.csv"), details).unwrap();
    let request = ExportRequest { run_id: "forged".into(), ..exchange.create_bank_export() };
    (exchange, request)
}

#[tokio::test]
async fn a_migrated_run_is_written_and_verified_with_the_rules_of_its_release() {
    for (columns, payee, expected, is_new_run_refused) in [
        ("bic,note", "NL91ABNA0417164300,NOTPROVIDED,", "<BICFI>NOTPROVIDED<", true),
        ("address_town,address_country", "NL91ABNA0417164300,N/A,NL", "<TwnNm>N/A<", true),
        ("city,country", "NL91ABNA0417164300,Delft,NL", "<Nm>B</Nm>\n    </Cdtr>", false),
        ("bic,note", "GB82WEST12345698765432,,", "<IBAN>GB82", true),
    ] {
        let details = format!(
            "beneficiary,name,iban,{columns}\nus,A,DE89370400440532013000,,\npayee,B,{payee}\n"
        );
        let (exchange, request) = start_migrated_exchange(&details).await;
        for is_first in [true, false] {
            assert_eq!(exchange.export_run(&request).await.unwrap().is_file_written, is_first);
        }
        let text = fs::read_to_string(&request.output_path).unwrap();
        assert!(text.contains(expected), "{text}");
        let ExportRequest { output_path, bank_details_path, debtor, .. } = request.clone();
        let checks =
            PaymentChecks { paths: vec![output_path], bank_details_path, debtor, conversion: None };
        verify_files(&exchange, checks).await.unwrap();

        exchange.settle_batch(&create_night("new", 2, &[100], create_event("new"))).await.unwrap();
        let request = ExportRequest {
            batch_id: "new".into(),
            output_path: exchange.get_path("new.xml"),
            ..request
        };
        assert_eq!(exchange.export_run(&request).await.is_err(), is_new_run_refused);
        assert!(
            is_new_run_refused
                || fs::read_to_string(request.output_path).unwrap().contains("Delft")
        );
    }
}

#[tokio::test]
async fn an_account_with_approvals_is_not_told_to_cancel_a_migrated_run() {
    let (exchange, request) = start_migrated_exchange(BANK_DETAILS).await;
    let mut policy = KeyPolicy::create_initial(create_signer(0).get_public_key());
    let previous_digest = policy.compute_digest();
    policy.keys.insert(create_signer(21).get_public_key(), [KeyRole::Approver].into());
    policy.approval_count = 1;
    let action = Action::SetKeys { previous_digest, policy };
    exchange.client.submit_action(&create_signer(0), action).await.unwrap();
    let error = exchange.export_run(&request).await.unwrap_err().to_string();
    assert!(error.contains("earlier release") && !error.contains("cancel"), "{error}");
    assert_eq!(exchange.export_amounts("night", "forged").await, [100]);
}

#[tokio::test]
async fn evidence_and_a_review_show_the_options_that_are_part_of_the_program() {
    let exchange = Exchange::start(create_genesis()).await;
    let mut night = create_night("night", 1, &[100], None);
    let environment = [("DEDUCTIBLE".into(), "8\u{1b}0".into())].into();
    let declarations =
        gerdt_vm::Declarations { default_payout: Some(5), environment, ..Default::default() };
    let elf = gerdt_workloads::Workload::default().get_elf();
    night.programs = vec![declarations.encode_model(elf)];
    night.jobs[0].memory_bytes = 16 << 20;
    night.jobs[0].program = hash_program(&night.programs[0]);
    exchange.settle_batch(&night).await.unwrap();
    exchange.export_amounts("night", "run").await;
    let expected = ["--default-payout 0.05", r#"--env "DEDUCTIBLE=8\u{1b}0""#];
    let (client, owner) = (&exchange.client, create_signer(0).get_account());
    let bundle = export_evidence(client, owner, "night").await.unwrap();
    let models = verify_evidence(&bundle, client.get_genesis()).unwrap().summary.models;
    assert!(models[0].to_string().ends_with(&expected.join(" ")), "{}", models[0]);
    assert_eq!(exchange.cancel_run("night", "run").await.unwrap().models, models);

    let bytes = gerdt_evidence::export_receipt(client, owner, "night", "job-0").await.unwrap();
    let mut receipt = gerdt_evidence::verify_receipt(&bytes, client.get_genesis()).unwrap();
    for (file, is_proven) in [(&b"other"[..], false), (elf, true), (&night.programs[0], true)] {
        receipt.prove_declarations(Some(file), None);
        assert_eq!(receipt.declarations, is_proven.then(|| expected.map(String::from).to_vec()));
    }
}

#[tokio::test]
async fn bank_details_that_only_release_0_6_0_accepted_repeat_and_verify_its_run() {
    let exchange = Exchange::start(create_genesis()).await;
    for name in ["night", "new"] {
        let night = create_night(name, name.len() as u8, &[100], create_event(name));
        exchange.settle_batch(&night).await.unwrap();
    }
    let request = exchange.create_bank_export();
    exchange.export_run(&request).await.unwrap();
    fs::write(exchange.get_path("bank.csv"), BANK_DETAILS.replace("Polder BV", "\"Polder\" BV"))
        .unwrap();
    assert!(!exchange.export_run(&request).await.unwrap().is_file_written);
    let ExportRequest { output_path, bank_details_path, debtor, .. } = request.clone();
    let checks =
        PaymentChecks { paths: vec![output_path], bank_details_path, debtor, conversion: None };
    verify_files(&exchange, checks).await.unwrap();

    let request = ExportRequest {
        batch_id: "new".into(),
        output_path: exchange.get_path("new.xml"),
        ..request
    };
    for is_recorded in [false, true] {
        let error = exchange.export_run(&request).await.unwrap_err();
        assert!(matches!(error, ExportError::File(_)), "{is_recorded}: {error}");
        exchange.export_amounts("new", "run").await;
    }
}
