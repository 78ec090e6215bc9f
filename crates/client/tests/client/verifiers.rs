//! A submission is refused, before it spends anything, unless its verifiers can check it.

use crate::batches::{compute_trace, create_request, register_worker};
use crate::mock::*;
use gerdt_client::{BatchError, BatchRequest, WaitReason};
use gerdt_types::{
    tables::{Table, Workers},
    *,
};
use gerdt_vm::assembler::{build_extended_elf, exit_program};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{sync::Arc, time::Duration};

#[tokio::test]
async fn workers_of_an_earlier_machine_version_count_only_for_the_programs_that_they_run() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let verifier = owner.get_account();
    for (signer, role) in [(&owner, Role::Watcher), (&create_signer(1), Role::Executor)] {
        let action = Action::RegisterWorker(Registration::new(role, 2, 2, 1));
        client.submit_action(signer, action).await.unwrap();
    }
    let mut request = BatchRequest { verifiers: vec![verifier], ..create_request(1) };
    let plan = client.plan_batch(verifier, &request, None).await.unwrap().unwrap();
    assert_eq!(plan.executor_core_count, 2);

    request.programs = vec![build_extended_elf(&exit_program(0), &[7; 100])];
    request.jobs[0].program = hash_program(&request.programs[0]);
    let balance = network.get_balance(verifier);
    let expected = Err(BatchError::OutdatedWatchers {
        verifier,
        actual: 1,
        required: gerdt_vm::MACHINE_VERSION,
    });
    assert_eq!(client.submit_batch(&owner, &request, drop).await, expected);
    assert_eq!(network.get_balance(verifier), balance);

    client.upload_program(&owner, &request.programs.remove(0)).await.unwrap();
    assert_eq!(client.submit_batch(&owner, &request, drop).await, expected);
    register_worker(&client, &owner, Role::Watcher).await;
    let plan = client.plan_batch(verifier, &request, None).await.unwrap().unwrap();
    assert_eq!(plan.executor_core_count, 0);
}

#[tokio::test]
async fn a_submission_waits_for_an_upgraded_watcher_to_register() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let create_registration =
        |version| Action::RegisterWorker(Registration::new(Role::Watcher, 2, 2, version));
    client.submit_action(&owner, create_registration(4)).await.unwrap();
    let verifier = owner.get_account();
    let mut request = BatchRequest { verifiers: vec![verifier], ..create_request(1) };
    request.programs = vec![build_extended_elf(&exit_program(0), &[7; 100])];
    request.jobs[0].program = hash_program(&request.programs[0]);

    // The ledger has no later state until the submission has read the old registration twice.
    network.chain.lock().is_stopped = true;
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let is_read = query.ranges.iter().any(|range| range.start[0] == tables::WorkerStates::ID);
        counter.fetch_add(is_read.into(), SeqCst);
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    let upgrade_watcher = async {
        while read_count.load(SeqCst) < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let registration = create_registration(gerdt_vm::MACHINE_VERSION);
        network.chain.lock().mempool.push(client.sign_action(&owner, registration));
        network.chain.lock().produce_block();
        std::future::pending().await
    };
    tokio::select! {
        outcome = client.validate_submission(verifier, &request, None) => assert!(outcome.unwrap().is_some()),
        () = upgrade_watcher => {}
    }
}

#[tokio::test]
async fn a_suspended_watcher_counts_only_if_it_registers_again() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let verifier = owner.get_account();
    register_worker(&client, &owner, Role::Watcher).await;
    let request = BatchRequest { verifiers: vec![verifier], ..create_request(1) };
    let batch = client.submit_batch(&owner, &request, drop).await.unwrap().number;
    run_with_timeout(async {
        while !client.get_row::<Workers>(&verifier).await.unwrap().value.unwrap().is_suspended {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    client.abort_batch(&owner, batch).await.unwrap();

    let request = BatchRequest { name: "later".into(), ..request };
    let outcome = client.submit_batch(&owner, &request, drop).await;
    assert_eq!(outcome, Err(BatchError::SuspendedWatchers(verifier)));

    // The chain applies the registration only after the first read.
    network.chain.lock().is_stopped = true;
    let restart_watcher = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        network.chain.lock().is_stopped = false;
        register_worker(&client, &owner, Role::Watcher).await;
    };
    let (outcome, ()) =
        tokio::join!(client.validate_submission(verifier, &request, None), restart_watcher);
    assert!(outcome.unwrap().is_some());
}

#[tokio::test]
async fn a_plan_is_refused_for_a_verifier_without_consent_and_for_too_many_verifiers() {
    let network = Network::start().await;
    let (client, signer) = (network.create_client(), create_signer(1));
    let (verifier, submitter) = (signer.get_account(), create_signer(0).get_account());
    register_worker(&client, &signer, Role::Watcher).await;
    let mut request = BatchRequest { verifiers: vec![verifier], ..create_request(1) };
    let outcome = client.plan_batch(submitter, &request, None).await;
    assert_eq!(outcome, Err(BatchError::UnauthorizedSubmitter { verifier, submitter }));

    request.verifiers = (1..=9).map(|seed| create_signer(seed).get_account()).collect();
    let error = client.plan_batch(submitter, &request, None).await.unwrap_err();
    assert!(error.to_string().contains("the verifier count"), "{error}");
}

#[tokio::test]
async fn a_verifier_that_has_claimed_every_job_needs_no_watcher() {
    let network = Network::start().await;
    let (client, signers) = (network.create_client(), [0, 1, 2].map(create_signer));
    let [owner, other_verifier, executor] = &signers;
    let submitter = owner.get_account();
    let consent = Action::AuthorizeSubmitter { submitter, is_authorized: true };
    client.submit_action(other_verifier, consent).await.unwrap();
    for (signer, role) in signers.iter().zip([Role::Watcher, Role::Watcher, Role::Executor]) {
        register_worker(&client, signer, role).await;
    }
    let verifiers = vec![submitter, other_verifier.get_account()];
    let request = BatchRequest { verifiers, ..create_request(1) };
    client.submit_batch(owner, &request, drop).await.unwrap();
    network.chain.lock().is_stopped = true;

    let (job, trace) =
        (JobId { batch: 0, index: 0 }, TraceReference::Full(compute_trace(&request).into()));
    let claim = Action::Claim { job, trace, shards: None };
    let drain =
        Action::RegisterWorker(Registration::new(Role::Watcher, 0, 0, gerdt_vm::MACHINE_VERSION));
    for (signer, action) in
        [(executor, &claim), (owner, &claim), (owner, &drain), (other_verifier, &drain)]
    {
        let mut chain = network.chain.lock();
        chain.mempool.push(client.sign_action(signer, action.clone()));
        chain.produce_block();
    }
    let (batch, details) =
        (client.fetch_batch(0).await.unwrap(), client.fetch_job_details(job).await.unwrap());
    assert!(details.claims.values().any(|claim| claim.account == submitter));
    let shortages = client.fetch_shortages(0, &batch, &[(job, &details.spec, &details.job)]).await;
    assert_eq!(
        shortages.unwrap(),
        [WaitReason::NoWatcher { verifier: other_verifier.get_account() }]
    );
}

#[tokio::test]
async fn no_job_waits_for_the_funds_of_a_verifier() {
    let network = Network::start_with_genesis(create_genesis()).await;
    let (client, owner) = (network.create_client(), create_signer(0));
    register_worker(&client, &owner, Role::Watcher).await;
    let request = BatchRequest { verifiers: vec![owner.get_account()], ..create_request(1) };
    let batch = client.submit_batch(&owner, &request, drop).await.unwrap().number;
    let amount = network.get_balance(owner.get_account()) - Amount(100);
    client.submit_action(&owner, Action::Transfer { recipient: RECIPIENT, amount }).await.unwrap();
    let mut details = client.fetch_job_details(JobId { batch, index: 0 }).await.unwrap();
    let (verifier, deadline_height) = (owner.get_account(), u64::MAX);
    details.job.status = JobStatus::Disputed;
    details.job.verification_deadline_height = Some(deadline_height);
    let reasons = client.fetch_wait_reasons(&details).await.unwrap();
    assert_eq!(
        reasons[..2],
        [WaitReason::Dispute, WaitReason::Verification { verifier, deadline_height }]
    );
    let (record, jobs) =
        (client.fetch_batch(batch).await.unwrap(), [(details.id, &details.spec, &details.job)]);
    assert_eq!(client.fetch_shortages(batch, &record, &jobs).await.unwrap(), []);
}
