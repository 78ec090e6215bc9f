//! Only the chain's protocol version and the owner decide the machine version of a batch.

use crate::batches::create_request;
use crate::mock::*;
use gerdt_client::{BatchError, BatchRequest};
use gerdt_types::*;
use gerdt_vm::assembler::{build_extended_elf, exit_program};

/// Returns the registration of an executor that lists the owners with `owner_seeds`.
fn create_executor(core_count: u32, machine_version: u32, owner_seeds: &[u8]) -> Action {
    let owners = owner_seeds.iter().map(|&seed| create_signer(seed).get_account()).collect();
    Action::RegisterWorker(Registration {
        owners,
        ..Registration::new(Role::Executor, 16, core_count, machine_version)
    })
}

fn create_watcher(machine_version: u32) -> Action {
    Action::RegisterWorker(Registration::new(Role::Watcher, 2, 1, machine_version))
}

/// Registers `workers`, submits a batch of seed 0 that the watchers verify, and returns its version
/// and its planned executor cores.
async fn submit_beside(
    protocol_version: u32,
    machine_version: Option<u32>,
    workers: &[Action],
) -> Result<(u32, u64), BatchError> {
    let network =
        Network::start_with_genesis(Genesis { protocol_version, ..create_genesis() }).await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let mut verifiers = Vec::new();
    for (seed, action) in (1..).zip(workers) {
        let is_watcher = matches!(action, Action::RegisterWorker(_));
        verifiers.extend(is_watcher.then(|| owner.get_account()));
        let signer = create_signer(if is_watcher { 0 } else { seed });
        client.submit_action(&signer, action.clone()).await.unwrap();
    }
    let programs = vec![build_extended_elf(&exit_program(0), &[7; 150_000])];
    let mut request = BatchRequest { programs, verifiers, machine_version, ..create_request(1) };
    request.jobs[0].program = hash_program(&request.programs[0]);
    let plan = client.plan_batch(owner.get_account(), &request, None).await;
    let number = client.submit_batch(&owner, &request, |_| {}).await?.number;
    let version = client.fetch_batch(number).await.unwrap().spec.machine_version;
    let plan = plan.unwrap().unwrap();
    assert_eq!(plan.machine_version, version);
    Ok((version, plan.executor_core_count))
}

#[tokio::test]
async fn no_registration_moves_a_batch_to_version_2() {
    assert_eq!(submit_beside(5, None, &[]).await, Ok((3, 0)));
    assert_eq!(submit_beside(5, None, &[create_executor(8, 2, &[3])]).await, Ok((3, 0)));
    for owner_seeds in [&[][..], &[0], &[3]] {
        let workers =
            [create_executor(1, 3, &[]), create_executor(8, 2, owner_seeds), create_watcher(3)];
        assert_eq!(submit_beside(5, None, &workers).await, Ok((3, 1)), "{owner_seeds:?}");
    }
}

#[tokio::test]
async fn a_pool_of_version_2_needs_the_owners_choice() {
    for workers in [
        [create_executor(1, 2, &[]), create_executor(8, 3, &[3])],
        [create_executor(1, 3, &[0]), create_watcher(2)],
    ] {
        let message = submit_beside(5, None, &workers).await.unwrap_err().to_string();
        assert!(message.contains("--machine-version 2"), "{message}");
        assert_eq!(submit_beside(5, Some(2), &workers).await, Ok((2, 1)));
    }
    assert_eq!(submit_beside(5, Some(3), &[create_executor(1, 2, &[])]).await, Ok((3, 0)));
}

#[tokio::test]
async fn a_repeated_submission_compares_the_requested_version() {
    let network = Network::start_with_genesis(create_genesis()).await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let programs = vec![build_extended_elf(&exit_program(0), &[7; 150_000])];
    let mut request = BatchRequest { programs, ..create_request(1) };
    request.jobs[0].program = hash_program(&request.programs[0]);
    for (version, expected) in [(Some(2), true), (Some(3), false), (Some(2), true), (None, true)] {
        request.machine_version = version;
        let plan = client.plan_batch(owner.get_account(), &request, None).await;
        let batch = client.submit_batch(&owner, &request, drop).await;
        assert_eq!([plan.is_ok(), batch.is_ok()], [expected; 2], "{version:?}");
        // The option does not apply to a program of version 1.
        let other =
            BatchRequest { name: "b".into(), machine_version: version, ..create_request(1) };
        client.submit_batch(&owner, &other, drop).await.unwrap();
    }
}
