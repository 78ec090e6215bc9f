//! A run's files: by payer, and within the limits of a bank.

use crate::{exchange::*, mock::*};
use gerdt_evidence::{PaymentChecks, export_evidence, verify_evidence};
use gerdt_payments::PayerStatement;
use gerdt_settlement::ExportRequest;
use gerdt_types::Amount;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{collections::BTreeMap, fs};

const PAYER_ROWS: &str =
    "Nord AG,Nord AG,DE75512108001245126199\nSud SA,Sud SA,FR1420041010050500013M02606\n";
const PAYERS: [(Option<&str>, &str); 3] = [
    (None, "DE89370400440532013000"),
    (Some("Nord AG"), "DE75512108001245126199"),
    (Some("Sud SA"), "FR1420041010050500013M02606"),
];

/// Returns the text of each XML element `name`, which may have attributes.
fn list_elements<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let end_tag = format!("</{name}>");
    xml.lines().filter_map(|line| line.split_once(&end_tag)?.0.rsplit('>').next()).collect()
}

#[tokio::test]
async fn each_payment_is_in_one_file_of_its_payer_and_within_the_limits() {
    for seed in 0..3 {
        let (exchange, mut random) =
            (Exchange::start(create_genesis()).await, StdRng::seed_from_u64(seed));
        fs::write(exchange.get_path("bank.csv"), [BANK_DETAILS, PAYER_ROWS].concat()).unwrap();
        let payouts = Vec::from_iter((0..600).map(|_| random.random_range(0..=500)));
        let mut night = create_night("night", 1, &payouts, None);
        for job in &mut night.jobs {
            job.payer = PAYERS[random.random_range(0..3)].0.map(String::from);
        }
        exchange.settle_batch(&night).await.unwrap();
        let (max_count, max_total) = (random.random_range(10..30), random.random_range(3000..7000));
        let request = ExportRequest {
            max_file_payments: max_count.try_into().ok(),
            max_file_total: Some(Amount(max_total).to_string()),
            ..exchange.create_bank_export()
        };
        let files = exchange.export_run(&request).await.unwrap().files;

        let mut actual = BTreeMap::new();
        for file in &files {
            let xml = fs::read_to_string(&file.path).unwrap();
            let amounts = Vec::from_iter(
                list_elements(&xml, "InstdAmt").iter().map(|text| text.parse::<Amount>().unwrap()),
            );
            assert!(
                amounts.len() <= max_count as usize
                    && amounts.iter().copied().sum::<Amount>().0 <= max_total
            );
            let debtor = list_elements(&xml, "IBAN")[0].to_owned();
            for (job_id, amount) in list_elements(&xml, "Ustrd").into_iter().zip(amounts) {
                assert_eq!(actual.insert(job_id.to_owned(), (debtor.clone(), amount)), None);
            }
        }
        let expected = night.jobs.iter().filter(|job| job.limit > Amount::ZERO).map(|job| {
            let payer = PAYERS.iter().find(|row| row.0 == job.payer.as_deref()).unwrap();
            (job.name.clone(), (payer.1.to_owned(), job.limit))
        });
        assert_eq!(actual, BTreeMap::from_iter(expected), "seed {seed}");

        // After a crash between two files, a repeat writes the missing one, whatever its limits.
        fs::remove_file(&files[1].path).unwrap();
        let repeated = exchange.export_run(&exchange.create_bank_export()).await.unwrap().files;
        assert!(
            repeated
                .iter()
                .map(|file| file.is_written)
                .eq((0..files.len()).map(|index| index == 1))
        );

        let bundle =
            export_evidence(&exchange.client, create_signer(0).get_account(), "night").await;
        let evidence = verify_evidence(&bundle.unwrap(), exchange.client.get_genesis()).unwrap();
        let paths = Vec::from_iter(files.iter().map(|file| file.path.clone()));
        for (paths, is_whole) in [(&paths[..], true), (&paths[paths.len() - 1..], false)] {
            let checks = PaymentChecks { paths: paths.to_vec(), ..Default::default() };
            let reconciliation = evidence.reconcile_files(&checks).unwrap();
            assert_eq!(reconciliation.reconciled_message_ids.len(), paths.len());
            assert_eq!(reconciliation.reconciled_run_ids.contains("run"), is_whole);
        }
        let statements = PayerStatement::list_statements(&evidence.payments);
        assert_eq!(statements.len(), PAYERS.len());
        for (statement, (payer, iban)) in statements.into_iter().zip(PAYERS) {
            let total = actual.values().filter(|row| row.0 == iban).map(|row| row.1).sum();
            assert_eq!(
                (statement.payer.as_deref(), statement.instructed, statement.due),
                (payer, total, Amount::ZERO)
            );
        }
    }
}

#[tokio::test]
async fn a_run_that_cannot_be_split_or_written_is_not_recorded() {
    let exchange = Exchange::start(create_genesis()).await;
    let mut night = create_night("night", 1, &[100; 501], None);
    night.jobs[7].payer = Some("Nord AG".into());
    exchange.settle_batch(&night).await.unwrap();
    fs::write(exchange.get_path("night-run-002-Nord-AG"), "yesterday's file").unwrap();
    let export = exchange.create_export("night", "run");
    for (request, expected) in [
        (
            ExportRequest { max_file_total: Some("0.99".into()), ..export.clone() },
            "\"job-0\" pays 1.00",
        ),
        (
            ExportRequest { max_file_payments: 1.try_into().ok(), ..export.clone() },
            "needs 501 files",
        ),
        (exchange.create_bank_export(), "Nord AG"),
        (export, "a different file exists"),
    ] {
        let error = exchange.export_run(&request).await.unwrap_err().to_string();
        assert!(error.starts_with("no run was recorded") && error.contains(expected), "{error}");
    }
    assert_eq!(exchange.client.fetch_payment_sequence(create_signer(0).get_account()).await, Ok(0));
    assert!(!exchange.get_path("night-run-001").exists());
}
