//! Migrated chains. One is of release 0.3.0 and in yen, so its payouts count a unit that only its operator knows.

use crate::forged_runs::{create_chunk, record_run};
use crate::{exchange::*, mock::*, withdrawals::create_partial_batch};
use gerdt_evidence::{PaymentChecks, export_evidence, verify_evidence};
use gerdt_payments::{UnitConversion, UnitError};
use gerdt_settlement::{ExportError, ExportRequest};
use gerdt_types::{PayoutUnit::*, *};
use std::fs;

/// Returns an exchange whose first job has settled at 1,000 and whose second is unsettled.
async fn start_yen_exchange() -> Exchange {
    let genesis = Genesis { protocol_version: 3, currency: "JPY".into(), ..create_genesis() };
    let exchange = Exchange::start(genesis).await;
    let key = <tables::ActiveProtocolVersion as tables::Table>::encode_key(&());
    exchange
        .network
        .chain
        .lock()
        .commit_state(&Changes::from([(key, Some(encode(&PROTOCOL_VERSION)))]));
    create_partial_batch(&exchange.client, &create_night("night", 0, &[1000, 2000], None), &[0, 1])
        .await;
    exchange.settle_jobs(0, [0], true);
    exchange
}

fn create_export(exchange: &Exchange, run_id: &str, unit: PayoutUnit) -> ExportRequest {
    ExportRequest { payout_unit: Some(unit), ..exchange.create_export("night", run_id) }
}

#[tokio::test]
async fn a_run_keeps_its_unit_and_a_batch_changes_it_only_on_request() {
    let exchange = start_yen_exchange().await;
    exchange.assert_stops("night", "--payout-unit").await;
    let morning = create_export(&exchange, "morning", Minor);
    assert_eq!(exchange.export_run(&morning).await.unwrap().total, "10");
    exchange.settle_jobs(0, [1], true);
    let noon = create_export(&exchange, "noon", Hundredths);
    for is_dry_run in [true, false] {
        let error =
            exchange.export_run(&ExportRequest { is_dry_run, ..noon.clone() }).await.unwrap_err();
        assert!(
            error.to_string().contains("--replace-payout-unit") && !noon.output_path.exists(),
            "{error}"
        );
    }
    let noon = ExportRequest { replaces_payout_unit: true, ..noon };
    assert_eq!(exchange.export_run(&noon).await.unwrap().total, "20");
    fs::remove_file(&morning.output_path).unwrap();
    let changed = ExportRequest {
        payout_unit: Some(Hundredths),
        replaces_payout_unit: true,
        ..morning.clone()
    };
    assert!(matches!(
        exchange.export_run(&changed).await,
        Err(ExportError::Unit(UnitError::RunConflict(_)))
    ));
    assert_eq!(exchange.export_run(&morning).await.unwrap().total, "10");

    let (genesis, owner) = (exchange.client.get_genesis(), create_signer(0).get_account());
    let bundle = export_evidence(&exchange.client, owner, "night").await.unwrap();
    let evidence = verify_evidence(&bundle, genesis).unwrap();
    for request in [morning, noon] {
        for unit in [None, Some(Minor), Some(Hundredths)] {
            let conversion = unit.map(|_| UnitConversion::new(genesis, unit).unwrap());
            let checks = PaymentChecks {
                paths: vec![request.output_path.clone()],
                conversion,
                ..Default::default()
            };
            assert_eq!(
                evidence.reconcile_files(&checks).is_ok(),
                unit == request.payout_unit,
                "{unit:?}"
            );
        }
    }
}

#[tokio::test]
async fn a_run_without_a_recorded_unit_counts_hundredths() {
    let exchange = start_yen_exchange().await;
    record_run(&exchange, 0, create_chunk(1000), |run| run.name = "morning".into()).await;
    exchange.settle_jobs(0, [1], true);
    let result = exchange.export_run(&create_export(&exchange, "morning", Minor)).await;
    assert!(matches!(result, Err(ExportError::Unit(UnitError::RunConflict(_)))), "{result:?}");
    let morning = create_export(&exchange, "morning", Hundredths);
    assert_eq!(exchange.export_run(&morning).await.unwrap().total, "10");

    let (genesis, owner) = (exchange.client.get_genesis(), create_signer(0).get_account());
    let bundle = export_evidence(&exchange.client, owner, "night").await.unwrap();
    let conversion = UnitConversion::new(genesis, Some(Hundredths)).ok();
    let checks =
        PaymentChecks { paths: vec![morning.output_path], conversion, ..Default::default() };
    verify_evidence(&bundle, genesis).unwrap().reconcile_files(&checks).unwrap();

    let result = exchange.export_run(&create_export(&exchange, "noon", Minor)).await;
    let error = result.unwrap_err();
    assert!(error.to_string().contains("--replace-payout-unit"), "{error}");
}

#[tokio::test]
async fn only_one_of_concurrent_exports_with_different_units_writes_a_file() {
    let exchange = start_yen_exchange().await;
    let [first, second] =
        [("first", Minor), ("second", Hundredths)].map(|(name, unit)| ExportRequest {
            output_path: exchange.get_path(name),
            ..create_export(&exchange, "run", unit)
        });
    let results = tokio::join!(exchange.export_run(&first), exchange.export_run(&second));
    assert_ne!(results.0.is_ok(), results.1.is_ok(), "{results:?}");
    assert_ne!(first.output_path.exists(), second.output_path.exists());
}

#[tokio::test]
async fn an_event_name_that_was_left_before_the_migration_is_refused() {
    use tables::{FormerEventNames, Table};
    let exchange = Exchange::start(Genesis { protocol_version: 5, ..create_genesis() }).await;
    let name_key = (create_signer(0).get_account(), hash_name("flood"));
    exchange.network.chain.lock().commit_state(&Changes::from([
        (tables::ActiveProtocolVersion::encode_key(&()), Some(encode(&PROTOCOL_VERSION))),
        (FormerEventNames::encode_key(&name_key), Some(Vec::new())),
    ]));
    let create_request = |event| create_night("night", 0, &[10], create_event(event));
    let error = exchange.submit_batch(&create_request("flood")).await.unwrap_err();
    assert!(error.to_string().contains("former name"), "{error}");
    exchange.submit_batch(&create_request("storm")).await.unwrap();
}
