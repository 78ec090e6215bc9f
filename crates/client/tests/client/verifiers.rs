//! A submission is refused, before it spends anything, unless its verifiers can check it.

use crate::batches::{create_request, register_worker};
use crate::mock::*;
use gerdt_client::{BatchError, BatchRequest};
use gerdt_types::{tables::Workers, *};
use gerdt_vm::assembler::{build_extended_elf, exit_program};
use std::time::Duration;

#[tokio::test]
async fn workers_of_an_earlier_machine_version_count_only_for_the_programs_that_they_run() {
    let network = Network::start().await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let verifier = owner.get_account();
    for (signer, role) in [(&owner, Role::Watcher), (&create_signer(1), Role::Executor)] {
        let action =
            Action::RegisterWorker { role, slot_count: 2, core_count: 2, machine_version: 1 };
        client.submit_action(signer, action).await.unwrap();
    }
    let mut request = BatchRequest { verifiers: vec![verifier], ..create_request(1) };
    let plan = client.plan_batch(verifier, &request, None).await.unwrap().unwrap();
    assert_eq!(plan.executor_core_count, 2);

    request.programs = vec![build_extended_elf(&exit_program(0), &[7; 100])];
    request.jobs[0].program = hash_program(&request.programs[0]);
    let balance = network.get_balance(verifier);
    let expected = Err(BatchError::OutdatedWatchers { verifier, actual: 1, required: 3 });
    assert_eq!(client.submit_batch(&owner, &request, drop).await, expected);
    assert_eq!(network.get_balance(verifier), balance);

    client.upload_program(&owner, &request.programs.remove(0)).await.unwrap();
    assert_eq!(client.submit_batch(&owner, &request, drop).await, expected);
    register_worker(&client, &owner, Role::Watcher).await;
    let plan = client.plan_batch(verifier, &request, None).await.unwrap().unwrap();
    assert_eq!(plan.executor_core_count, 0);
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
