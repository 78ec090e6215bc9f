//! A receipt proves one payout at every stage of its batch, and holds nothing of another job.

use crate::archive::{create_short_genesis, seal_table};
use crate::{batches::*, mock::*};
use gerdt_evidence::{
    EvidenceError, PayoutReceipt, export_receipt, verify_evidence, verify_receipt,
};
use gerdt_types::{tables::*, *};
use gerdt_vm::Declarations;

#[tokio::test]
async fn a_receipt_hides_the_other_jobs_before_settlement_and_after_archival() {
    let network = Network::start_with_genesis(create_short_genesis()).await;
    let (client, owner, executor) = (network.create_client(), create_signer(0), create_signer(1));
    let mut request = create_request(3);
    for (index, job) in (0..).zip(&mut request.jobs) {
        (job.beneficiary, job.limit) = (format!("payee-{index}"), Amount(1_000_003 + index));
    }
    register_worker(&client, &executor, Role::Executor).await;
    client.submit_batch(&owner, &request, drop).await.unwrap();
    let settle_job = async |index| {
        let (job, trace) = (JobId { batch: 0, index }, compute_trace(&request).into());
        let claim = Action::Claim { job, trace: TraceReference::Full(trace), shards: None };
        client.submit_transactions(&[client.sign_action(&executor, claim)]).await;
        let mut watch = client.watch_rows::<Jobs>(&job);
        while !watch.wait_for_update().await.unwrap().value[0].1.has_ended() {}
    };
    let export_job = async |name| export_receipt(&client, owner.get_account(), "night", name).await;
    let check_receipt = async || {
        let bytes = export_job("job-1").await.unwrap();
        let receipt = verify_receipt(&bytes, client.get_genesis()).unwrap();
        assert_eq!((&receipt.spec, receipt.payout), (&request.jobs[1], Amount(42)));
        assert!(bytes.len() < 8 << 10, "the receipt has {} bytes", bytes.len());
        let contains = |text: &[u8]| bytes.windows(text.len()).any(|window| window == text);
        assert!(!contains(&encode(&Amount(3_000_012))), "it has the batch's total_limit");
        for (index, job) in (0..).zip(&request.jobs) {
            for text in [encode(&job.name), encode(&job.beneficiary), encode(&job.limit)] {
                assert_eq!(contains(&text), index == 1, "{text:?} of job {index}");
            }
            assert!(!contains(&hash_name(&job.name).0));
        }
        // Only the unproven declarations can change, and they are not shown.
        let convert_receipt = |receipt: &PayoutReceipt| serde_json::to_value(receipt).unwrap();
        gerdt_fuzz::run_seeds(300, |rng| {
            let altered = gerdt_fuzz::mutate_bytes(rng, &bytes);
            if let Ok(other) = verify_receipt(&altered, client.get_genesis()) {
                assert_eq!(convert_receipt(&other), convert_receipt(&receipt));
            }
        });
        (bytes, receipt)
    };

    run_with_timeout(settle_job(1)).await;
    assert!(matches!(export_job("job-0").await, Err(EvidenceError::NoSettlement { .. })));
    let (bytes, receipt) = check_receipt().await;
    assert!(matches!(
        verify_evidence(&bytes, client.get_genesis()),
        Err(EvidenceError::OtherSubject(_))
    ));
    let elf = &request.programs[0];
    receipt.validate_model(Some(elf), None, None).unwrap();
    let model = Declarations { handles_nans: true, ..Default::default() }.encode_model(elf);
    assert!(receipt.validate_model(Some(&model), None, None).is_err());
    assert!(receipt.validate_model(Some(elf), Some(elf), None).is_err());

    for index in [0, 2] {
        run_with_timeout(settle_job(index)).await;
    }
    network.chain.lock().change_validators(&network.urls, 3);
    seal_table::<JobNames>(&network);
    assert!(
        client.read_live_ranges(vec![Jobs::get_prefix_range(&())]).await.unwrap().value[0]
            .is_empty()
    );
    assert_eq!(check_receipt().await.1, receipt);
}
