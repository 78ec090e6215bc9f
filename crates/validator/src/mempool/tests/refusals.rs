//! Pending transactions that have become invalid, and that are costly to check.

use super::*;

const FLOOD_INDEX: u8 = 3;
const CHUNK_COUNT: u32 = 256;
/// The check of a chunk reads a row for each of its jobs.
const CHUNK_JOB_COUNT: u32 = 256;

impl TestChain {
    /// Creates `batch`, and admits chunks of jobs whose last jobs have one name. Returns a transaction
    /// that takes this name, which invalidates all of them at the end of their checks.
    fn admit_chunks(&self, account_index: u8, batch: BatchNumber, chunk_count: u32) -> Transaction {
        let sign = |action| sign_action(&self.genesis, account_index, 0, action);
        let state = self.writer.executed_state.borrow().clone();
        let job =
            state.get_row::<tables::JobSpecs>(&JobId { batch: 0, index: 0 }).unwrap().unwrap();
        let create_job = |name| JobSpec {
            name,
            limit: Amount::ZERO,
            expected_steps: 1,
            step_limit: 1,
            ..job.clone()
        };
        let spec = BatchSpec {
            name: "flood".into(),
            machine_version: gerdt_vm::MACHINE_VERSION,
            job_count: chunk_count * CHUNK_JOB_COUNT + 1,
            total_limit: Amount::ZERO,
            jobs_digest: Hash([0; 32]),
            verifiers: Vec::new(),
        };
        self.execute_block(vec![sign(Action::CreateBatch(spec))]);
        for first_index in (1..).step_by(CHUNK_JOB_COUNT as usize).take(chunk_count as usize) {
            let names = (1..CHUNK_JOB_COUNT).map(|offset| (first_index + offset).to_string());
            let jobs = names.chain(["last".into()]).map(create_job).collect();
            let chunk = sign(Action::AddJobs { batch, first_index, jobs });
            assert_eq!(self.admit_transaction(&chunk), Admission::Pending);
        }
        sign(Action::AddJobs { batch, first_index: 0, jobs: vec![create_job("last".into())] })
    }
}

#[test]
fn a_leader_bounds_its_refusals_and_selects_the_valid_transactions_behind_them() {
    // The checks of either flood take longer than the limit below. The second nearly fills the lane.
    for (account_count, chunk_count) in [(1, CHUNK_COUNT), (40, 20)] {
        let chain = TestChain::new();
        chain.execute_block(vec![chain.sign_claim(LEASE_HOLDER, 0)]);
        let joins = (0..account_count).map(|index| {
            chain.admit_chunks(FLOOD_INDEX + index, 1 + u32::from(index), chunk_count)
        });
        let ancestors = [chain.create_block(joins.collect())];
        let valid =
            [chain.sign_claim(FLOOD_INDEX, 0), sign_transfer(&chain.genesis, 2, 0, Amount(1))];
        valid.iter().for_each(|item| assert_eq!(chain.admit_transaction(item), Admission::Pending));

        let state = chain.writer.executed_state.borrow();
        let state =
            RecordingState::new(chain.writer.applier.compute_state(&state, &ancestors).unwrap());
        let checker = Checker::new(&chain.genesis, &state).unwrap();
        let selection = chain.get_mempool().fill_block(&ancestors, Some(&checker), 0).unwrap();
        assert!(checker.get_work_us() < 40_000, "the checks took {} us", checker.get_work_us());
        assert!(valid.iter().all(|item| selection.transactions.contains(item)));
        assert!(account_count > 1 || selection.transactions == valid);
        assert_eq!(selection.drained, [true, true, true, false]);
    }
}

#[test]
fn a_block_bounds_its_refusals_and_no_watermark_covers_an_unchecked_entry() {
    let chain = TestChain::new();
    let join = chain.admit_chunks(FLOOD_INDEX, 1, CHUNK_COUNT);
    let admission_height = chain.get_next_expiry().unwrap().height;
    let get_end_height = || {
        let mempool = chain.get_mempool();
        mempool.compute_end_heights(&mempool.contents.lock())[Lane::General as usize]
    };
    chain.execute_block(vec![join]);
    assert!((192..256).contains(&chain.get_transaction_counts()[Lane::General as usize]));
    assert_eq!(get_end_height(), admission_height);
}

#[test]
fn the_stale_entries_of_an_account_with_costly_refusals_are_evicted_as_a_loss() {
    let chain = TestChain::new();
    let transfer = sign_transfer(&chain.genesis, FLOOD_INDEX, 0, Amount(1));
    assert_eq!(chain.admit_transaction(&transfer), Admission::Pending);
    chain.execute_block(vec![chain.admit_chunks(FLOOD_INDEX, 1, CHUNK_COUNT)]);
    (0..8).for_each(|_| chain.execute_block(Vec::new()));
    let status = &chain.get_mempool().get_lane_statuses()[Lane::General as usize];
    assert_eq!((status.transaction_count, status.is_synced), (1, false));
    assert_eq!(chain.select_transactions(&[]).transactions, [transfer]);
}

/// Each claim of 141 bytes names a trace of 33 KB, and is refused for its funds.
#[test]
fn the_refused_claims_of_an_accepted_block_stay_within_the_cost_limit() {
    let chain = TestChain::new();
    let first_claim = chain.sign_claim(LEASE_HOLDER, 0);
    let mut action = first_claim.body.action.clone();
    let Action::Claim { trace: reference, .. } = &mut action else { unreachable!() };
    let TraceReference::Full(trace) = reference else { unreachable!() };
    *reference = TraceReference::Digest(trace.compute_digest());
    chain.execute_block(vec![first_claim]);
    let claims = vec![sign_action(&chain.genesis, ACCOUNT_COUNT, 0, action); 7000];

    let mempool = chain.get_mempool();
    let state = RecordingState::new(mempool.contents.lock().state.clone());
    let checker = Checker::new(&chain.genesis, &state).unwrap();
    for (claim, id) in claims.iter().zip(mempool.compute_ids(&claims)) {
        checker.check_transaction(claim, &id).unwrap().unwrap_err();
    }
    let work = Duration::from_micros(checker.get_work_us());
    assert!(
        mempool.exceeds_cost_limit(&claims) || work < 4 * mempool.tick_interval,
        "the checks count as {work:?}"
    );
}

impl TestChain {
    /// Leases 64 jobs and admits one return of each, padded with `get_padding_id`.
    /// Returns a transaction that makes all of those invalid.
    fn admit_returns(&self, get_padding_id: fn(JobId, u32) -> JobId) -> Transaction {
        const JOB_COUNT: u32 = 64;
        let [_, mut creation, mut addition, mut registration] =
            sign_lease_setup(&self.genesis).map(|transaction| transaction.body.action.clone());
        let (
            Action::CreateBatch(spec),
            Action::AddJobs { batch, jobs, .. },
            Action::RegisterWorker(Registration { slot_count, core_count, .. }),
        ) = (&mut creation, &mut addition, &mut registration)
        else {
            panic!("sign_lease_setup returned other actions")
        };
        (spec.name, spec.job_count) = ("returned".to_owned(), JOB_COUNT);
        (spec.total_limit, *batch) = (Amount(JOB_COUNT.into()), 1);
        let create_job = |index: u32| JobSpec { name: index.to_string(), ..jobs[0].clone() };
        *jobs = (0..JOB_COUNT).map(create_job).collect();
        (*slot_count, *core_count) = (JOB_COUNT, JOB_COUNT);
        let sign = |(account_index, action)| sign_action(&self.genesis, account_index, 0, action);
        let actions = [(FLOOD_INDEX, registration), (0, creation), (0, addition)];
        self.execute_block(actions.map(sign).into());
        for id in (0..JOB_COUNT).map(|index| JobId { batch: 1, index }) {
            let padding =
                (1..limits::MAX_LEASE_UPDATE_COUNT as u32).map(|index| get_padding_id(id, index));
            let jobs = [id].into_iter().chain(padding).collect();
            let action = Action::ReturnLeases { jobs, observed_height: Height::MAX };
            assert_eq!(self.admit_transaction(&sign((FLOOD_INDEX, action))), Admission::Pending);
        }
        sign((0, Action::AbortJobs { batch: 1, first_index: 0, job_count: JOB_COUNT }))
    }

    /// Returns the work of a leader whose parent block holds `transaction` and is not executed yet.
    fn measure_selection_work_us(&self, transaction: Transaction) -> u64 {
        let ancestors = [self.create_block(vec![transaction])];
        let state = self.writer.executed_state.borrow();
        let state =
            RecordingState::new(self.writer.applier.compute_state(&state, &ancestors).unwrap());
        let checker = Checker::new(&self.genesis, &state).unwrap();
        self.get_mempool().fill_block(&ancestors, Some(&checker), 0).unwrap();
        checker.get_work_us()
    }
}

#[test]
fn invalid_returns_leave_with_the_block_that_invalidates_them() {
    let chain = TestChain::new();
    let abort = chain.admit_returns(|_, index| JobId { batch: 9, index });
    chain.execute_block(vec![abort]);
    assert_eq!(chain.get_transaction_counts(), [0; 4]);
}

#[test]
fn the_refusal_of_a_return_reads_only_its_first_job() {
    let paddings: [fn(JobId, u32) -> JobId; 2] = [|id, _| id, |_, index| JobId { batch: 9, index }];
    for get_padding_id in paddings {
        let chain = TestChain::new();
        let work_us = chain.measure_selection_work_us(chain.admit_returns(get_padding_id));
        assert!(work_us < 2_000, "the checks took {work_us} us");
    }
}
