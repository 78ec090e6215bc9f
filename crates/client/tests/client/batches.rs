//! Batch submission, reports and claims.

use crate::mock::*;
use gerdt_client::{BatchError, BatchRequest, Client, Signer, WriteError};
use gerdt_types::*;
use gerdt_vm::{Machine, Program, assembler::*};

/// Returns jobs that each pay 0.42, on a program of several chunks.
pub fn create_request(job_count: u32) -> BatchRequest {
    let code = [vec![addi(A1, ZERO, 42)], store_payout(A1), exit_program(0)].concat();
    let elf = build_elf(&code, &[7; 150_000]);
    let program = hash_program(&elf);
    let jobs = (0..job_count).map(|index| JobSpec {
        name: format!("job-{index}"),
        beneficiary: "payee".into(),
        limit: Amount(100),
        payer: None,
        policy: None,
        priority: 0,
        program,
        expected_steps: 100,
        step_limit: 100,
        memory_bytes: 1 << 20,
        input: vec![0; 100],
        data: None,
        arguments: Vec::new(),
        dataset: None,
    });
    BatchRequest {
        rates: Default::default(),
        event: None,
        name: "night".into(),
        jobs: jobs.collect(),
        programs: vec![elf],
        verifiers: vec![],
    }
}

/// Returns the trace of every job of `request`.
pub fn compute_trace(request: &BatchRequest) -> Trace {
    let program = Program::from_elf(&request.programs[0]).unwrap().into();
    let mut machine = Machine::new(program, &request.jobs[0].to_machine_config(), None).unwrap();
    machine.run_until(100);
    Trace { checkpoints: vec![], terminal_state: machine.get_terminal_state().unwrap() }
}

pub async fn register_worker(client: &Client, signer: &Signer, role: Role) {
    let machine_version = crate::funds::get_machine_version(client);
    let action = Action::RegisterWorker(Registration::new(role, 16, 16, machine_version));
    client.submit_action(signer, action).await.unwrap();
}

#[tokio::test]
async fn interrupted_and_concurrent_submissions_add_each_job_once() {
    let network = Network::start().await;
    let (client, signer, request) =
        (network.create_client(), create_signer(0), create_request(20_000));
    let interruption = tokio::sync::Notify::new();
    tokio::select! {
        _ = client.submit_batch(&signer, &request, |_| interruption.notify_one()) => panic!("finished"),
        () = interruption.notified() => {}
    }
    let submit_batch =
        async || network.create_client().submit_batch(&signer, &request, |_| {}).await;
    let (first, second) = tokio::try_join!(submit_batch(), submit_batch()).unwrap();
    assert_eq!((first.number, second.number), (0, 0));
    let balance = network.get_balance(signer.get_account());
    submit_batch().await.unwrap();
    assert_eq!(network.get_balance(signer.get_account()), balance);

    let report = client.fetch_report(0).await.unwrap().value;
    assert!(report.iter().map(|row| &row.job_id).eq(request.jobs.iter().map(|job| &job.name)));
    assert_eq!(client.fetch_batch(0).await.unwrap().escrow, Amount(101 * 20_000));
    assert_eq!(client.fetch_program(&request.jobs[0].program).await.unwrap(), request.programs[0]);
}

/// Returns 2,000 jobs of which each hundredth is long, and longer than the one before.
fn create_uneven_request() -> BatchRequest {
    let mut request = create_request(2000);
    for (job, factor) in request.jobs.iter_mut().skip(99).step_by(100).zip(3..) {
        let steps = create_genesis().parameters.steps_per_block * factor;
        (job.expected_steps, job.step_limit) = (steps, steps);
    }
    request
}

#[tokio::test]
async fn a_resumed_submission_sends_the_missing_jobs_longest_first() {
    let network = Network::start().await;
    let (client, signer, request) =
        (network.create_client(), create_signer(0), create_uneven_request());
    crate::funds::create_empty_batch(&client, &signer, &request).await;
    // Like those of version 0.1.0, these chunks end between two long jobs.
    for (first_index, jobs) in (0..).step_by(350).zip(request.jobs[..1750].chunks(350)) {
        let action = Action::AddJobs { batch: 0, first_index, jobs: jobs.to_vec() };
        client.submit_action(&signer, action).await.unwrap();
    }

    network.chain.lock().is_stopped = true;
    let read_sent_ranges = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            let mut chain = network.chain.lock();
            let ranges = chain.mempool.iter().filter_map(|sent| match &sent.body.action {
                Action::AddJobs { first_index: index @ 1750.., jobs, .. } => {
                    Some((*index, jobs.len()))
                }
                _ => None,
            });
            let ranges = Vec::from_iter(ranges.take(6));
            if !ranges.is_empty() {
                chain.is_stopped = false;
                return ranges;
            }
        }
    };
    let (result, ranges) = tokio::join!(
        client.submit_batch(&signer, &request, |_| {}),
        run_with_timeout(read_sent_ranges)
    );
    assert_eq!(ranges, [(1999, 1), (1899, 1), (1799, 1), (1750, 49), (1800, 99), (1900, 99)]);
    let report = client.fetch_report(result.unwrap().number).await.unwrap().value;
    assert!(report.iter().map(|row| &row.job_id).eq(request.jobs.iter().map(|job| &job.name)));
}

#[tokio::test]
async fn of_two_different_batches_with_one_id_exactly_one_is_accepted() {
    let network = Network::start().await;
    let submit_batch = async |job_count| {
        network
            .create_client()
            .submit_batch(&create_signer(0), &create_request(job_count), |_| {})
            .await
    };
    let (first, second) = tokio::join!(submit_batch(3), submit_batch(4));
    let errors: Vec<_> = first.err().into_iter().chain(second.err()).collect();
    assert_eq!(errors, [BatchError::Conflict { name: "night".into(), field: "jobs" }]);
}

#[tokio::test]
async fn an_invalid_request_creates_no_batch() {
    type Mutation = fn(&mut BatchRequest);
    let cases: [(Mutation, &str); 8] = [
        (
            |request| request.verifiers = vec![create_signer(0).get_account()],
            "no registered watcher",
        ),
        (|request| request.jobs[2].limit = BALANCE, "but the balance is"),
        (|request| request.jobs[2].limit = Amount(u64::MAX), "the sum of its limits"),
        (|request| request.jobs[2].name = "job-0".into(), "occurs twice"),
        (|request| request.jobs[2].beneficiary = "=1+1".into(), "leading ="),
        (|request| request.jobs[2].beneficiary = "a;=1".into(), "after a semicolon"),
        (|request| request.jobs[2].memory_bytes = 4096, "memory_bytes is 4096"),
        (|request| request.jobs[2].program = Hash([0; 32]), "not on the ledger"),
    ];
    let network = Network::start().await;
    let (client, signer) = (network.create_client(), create_signer(0));
    for (mutate_request, expected) in cases {
        let mut request = create_request(3);
        mutate_request(&mut request);
        let error = client.submit_batch(&signer, &request, |_| {}).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        let result = client.find_batch(signer.get_account(), "night").await;
        assert!(matches!(result, Err(BatchError::UnknownBatch { .. })));
    }
}

#[tokio::test]
async fn a_lagging_primary_validator_does_not_refuse_a_new_watcher() {
    let (network, signer) = (Network::start().await, create_signer(0));
    let old_height = network.chain.lock().get_height();
    register_worker(&network.create_client(), &signer, Role::Watcher).await;
    let client = network.create_client();
    // The header's time must not reveal the lag.
    network.chain.lock().states[old_height as usize].0.timestamp_ms += 60_000;
    let create_reply =
        move |chain: &Chain, query: &api::Query| encode(&chain.create_reply(old_height, query));
    network.set_primary_fault(&client, Fault::Forge(std::sync::Arc::new(create_reply)));
    let request = BatchRequest { verifiers: vec![signer.get_account()], ..create_request(3) };
    assert_eq!(client.submit_batch(&signer, &request, |_| {}).await.unwrap().job_count, 3);
}

#[tokio::test]
async fn the_state_decides_the_outcome_of_a_claim() {
    let network = Network::start().await;
    let (client, executor, request) =
        (network.create_client(), create_signer(1), create_request(1));
    register_worker(&client, &executor, Role::Executor).await;
    client.submit_batch(&create_signer(0), &request, |_| {}).await.unwrap();
    let transactions = [42, 43].map(|payout| {
        let mut trace = compute_trace(&request);
        trace.terminal_state.payout = payout;
        let action = Action::Claim {
            shards: None,
            job: JobId { batch: 0, index: 0 },
            trace: TraceReference::Full(trace.into()),
        };
        Transaction::sign(&client.get_chain_id(), &executor.key, None, None, action)
    });
    let outcomes = client.submit_transactions(&transactions).await;
    assert!(matches!(outcomes[..], [Ok(_), Err(WriteError::Refused(_))]), "{outcomes:?}");
    let batch = run_with_timeout(client.wait_for_batch(0, |_| {})).await.unwrap();
    assert_eq!(batch.total_payout, Amount(42));
}

#[tokio::test]
async fn a_claim_is_confirmed_with_and_without_an_index_row() {
    let network = Network::start().await;
    let (client, executor, request) =
        (network.create_client(), create_signer(1), create_request(1));
    register_worker(&client, &executor, Role::Executor).await;
    let claim_count = gerdt_types::limits::UNINDEXED_CLAIM_COUNT as u8 + 2;
    let signers = Vec::from_iter((1..=claim_count).map(create_signer));
    let transfers = signers.iter().map(|signer| Action::Transfer {
        recipient: signer.get_account(),
        amount: Amount::from_units(10_000),
    });
    client.submit_actions(&create_signer(0), transfers.collect()).await;
    client.submit_batch(&create_signer(0), &request, |_| {}).await.unwrap();
    let trace = TraceReference::Full(compute_trace(&request).into());
    let action = Action::Claim { job: JobId { batch: 0, index: 0 }, trace, shards: None };
    let transactions = Vec::from_iter(signers.iter().map(|signer| {
        Transaction::sign(&client.get_chain_id(), &signer.key, None, None, action.clone())
    }));
    // The lease holder claims first (C5).
    for transactions in [&transactions[..1], &transactions[1..]] {
        let outcomes = client.submit_transactions(transactions).await;
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }
}
