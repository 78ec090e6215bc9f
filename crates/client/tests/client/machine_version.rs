//! A batch of RV64GC programs gets machine version 3 once the chain and its workers run it.

use crate::batches::create_request;
use crate::mock::*;
use gerdt_client::BatchRequest;
use gerdt_types::*;
use gerdt_vm::assembler::{build_extended_elf, exit_program};

/// Registers `workers` as (role, core count, machine version), submits a batch that the watchers
/// verify, and returns its version.
async fn submit_beside(protocol_version: u32, workers: &[(Role, u32, u32)]) -> u32 {
    let network =
        Network::start_with_genesis(Genesis { protocol_version, ..create_genesis() }).await;
    let (client, owner) = (network.create_client(), create_signer(0));
    let mut verifiers = Vec::new();
    for (seed, &(role, core_count, machine_version)) in (1..).zip(workers) {
        let signer = if role == Role::Watcher { create_signer(0) } else { create_signer(seed) };
        verifiers.extend((role == Role::Watcher).then(|| owner.get_account()));
        let action = Action::RegisterWorker { role, slot_count: 2, core_count, machine_version };
        client.submit_action(&signer, action).await.unwrap();
    }
    let elf = build_extended_elf(&exit_program(0), &[7; 150_000]);
    let mut request = BatchRequest { programs: vec![elf.clone()], verifiers, ..create_request(1) };
    request.jobs[0].program = hash_program(&elf);
    let number = client.submit_batch(&owner, &request, |_| {}).await.unwrap().number;
    client.fetch_batch(number).await.unwrap().spec.machine_version
}

#[tokio::test]
async fn a_batch_gets_version_3_once_half_of_each_pool_runs_it() {
    use Role::{Executor, Watcher};
    for (protocol_version, workers, expected) in [
        (4, &[][..], 2),
        (5, &[], 3),
        (5, &[(Executor, 2, 3), (Executor, 2, 2), (Watcher, 1, 3)], 3),
        (5, &[(Executor, 1, 3), (Executor, 2, 2)], 2),
        (5, &[(Executor, 1, 3), (Watcher, 1, 2)], 2),
    ] {
        assert_eq!(submit_beside(protocol_version, workers).await, expected, "{workers:?}");
    }
}
