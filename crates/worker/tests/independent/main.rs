//! The independent watcher against mock validators whose blocks the tests produce.

#[allow(dead_code, reason = "the client's tests use the rest")]
#[path = "../../../client/tests/client/mock.rs"]
mod mock;

mod archive;
mod authorization;
mod decoys;
mod delivery;
mod downloads;
mod inputs;
mod leases;
mod outages;
mod reserves;
mod slow_disk;
mod slow_jobs;

use gerdt_client::files;
use gerdt_types::tables::{JobSpecs, Jobs, Programs, Table};
use gerdt_types::*;
use gerdt_vm::{Machine, Program, assembler::*};
use gerdt_worker::{
    Coverage, JobSelection, Shortage, WatchStatus, WorkerConfig, run_independent_watcher,
};
use mock::*;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

const OWNER: u8 = 0;
const EXECUTOR: u8 = 1;
const WATCHER: u8 = 2;
const JOB: JobId = JobId { batch: 0, index: 0 };
const SELECTED_BENEFICIARY: &str = "payee";

struct Fixture {
    network: Network,
    directory: tempfile::TempDir,
    elf: Vec<u8>,
}

/// A watcher that stops when it is dropped.
struct RunningWatcher {
    status: watch::Receiver<Option<WatchStatus>>,
    _task: AbortOnDropHandle<()>,
}

impl RunningWatcher {
    async fn wait_for_coverage(&mut self, is_expected: impl Fn(&Coverage) -> bool) -> Coverage {
        self.wait_for_status(|status| is_expected(&status.coverage)).await.coverage
    }

    async fn wait_for_status(&mut self, is_expected: impl Fn(&WatchStatus) -> bool) -> WatchStatus {
        let change = self.status.wait_for(|value| value.as_ref().is_some_and(&is_expected));
        run_with_timeout(change).await.unwrap().clone().unwrap()
    }
}

fn list_uncovered_jobs(status: &WatchStatus) -> Vec<(JobId, Shortage)> {
    status.uncovered_jobs.iter().map(|(&id, job)| (id, job.shortage)).collect()
}

async fn wait_until(condition: impl Fn() -> bool) {
    run_with_timeout(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

fn create_batch_actions(batch: BatchNumber, jobs: &[JobSpec]) -> Vec<Action> {
    let spec = BatchSpec {
        name: format!("night-{batch}"),
        machine_version: gerdt_vm::MACHINE_VERSION,
        job_count: jobs.len() as u32,
        total_limit: jobs.iter().map(|job| job.limit).sum(),
        jobs_digest: Hash([0; 32]),
        verifiers: Vec::new(),
    };
    let additions = (0..).step_by(64).zip(jobs.chunks(64));
    let additions = additions.map(|(first_index, jobs)| Action::AddJobs {
        batch,
        first_index,
        jobs: jobs.to_vec(),
    });
    [Action::CreateBatch(spec)].into_iter().chain(additions).collect()
}

fn create_upload(bytes: Vec<u8>) -> (Hash, Action) {
    let program = hash_program(&bytes);
    (program, Action::UploadProgram { program, chunk_index: 0, chunk_count: 1, bytes })
}

impl Fixture {
    /// Starts a chain with an executor and a program that pays 0.42.
    async fn start() -> Self {
        Self::start_with_genesis(create_genesis()).await
    }

    async fn start_with_genesis(mut genesis: Genesis) -> Self {
        genesis.parameters.watch_cores = 1;
        Self::start_with_exact_genesis(genesis).await
    }

    async fn start_with_exact_genesis(genesis: Genesis) -> Self {
        let network = Network::start_with_genesis(genesis.clone()).await;
        network.chain.lock().is_stopped = true;
        let code = [vec![addi(A1, ZERO, 42)], store_payout(A1), exit_program(0)].concat();
        let (elf, directory) = (build_elf(&code, &[]), tempfile::tempdir().unwrap());
        files::write_genesis(&directory.path().join("genesis.json"), &genesis).unwrap();
        files::write_key(&directory.path().join("key"), &create_signer(WATCHER).key).unwrap();
        let fixture = Self { network, directory, elf: elf.clone() };
        fixture.apply_actions(OWNER, [create_upload(elf).1]);
        let (role, machine_version) = (Role::Executor, gerdt_vm::MACHINE_VERSION);
        let action = Action::RegisterWorker(Registration::new(role, 16, 16, machine_version));
        fixture.apply_actions(EXECUTOR, [action]);
        fixture
    }

    /// Produces a block with `actions` of the account `seed`.
    fn apply_actions(&self, seed: u8, actions: impl IntoIterator<Item = Action>) {
        self.apply_actions_for(None, seed, actions)
    }

    /// Produces a block with `actions` that the key `seed` signs for the account `principal`.
    fn apply_actions_for(
        &self,
        principal: Option<AccountId>,
        seed: u8,
        actions: impl IntoIterator<Item = Action>,
    ) {
        let mut chain = self.network.chain.lock();
        let (chain_id, key) = (chain.genesis.compute_chain_id(), create_signer(seed).key);
        let expiry = Some(Expiry { height: chain.get_height() + 10, salt: 0 });
        let sign_action = |action| Transaction::sign(&chain_id, &key, principal, expiry, action);
        chain.mempool.extend(actions.into_iter().map(sign_action));
        chain.produce_block();
    }

    fn create_spec(&self, index: u32, beneficiary: &str) -> JobSpec {
        JobSpec {
            name: format!("job-{index}"),
            beneficiary: beneficiary.into(),
            limit: Amount(100),
            payer: None,
            policy: None,
            priority: 0,
            program: hash_program(&self.elf),
            expected_steps: 100,
            step_limit: 100,
            memory_bytes: 1 << 20,
            input: Vec::new(),
            data: None,
            arguments: Vec::new(),
            dataset: None,
        }
    }

    /// Submits the batches `numbers` in one block.
    fn submit_batches(&self, numbers: std::ops::Range<u32>, job_count: u32, beneficiary: &str) {
        let jobs = Vec::from_iter((0..job_count).map(|index| self.create_spec(index, beneficiary)));
        self.apply_actions(OWNER, numbers.flat_map(|batch| create_batch_actions(batch, &jobs)));
    }

    fn create_claim(&self, job: JobId, payout: u64) -> Action {
        let spec = self.network.chain.lock().get_state().get_row::<JobSpecs>(&job);
        let (program, spec) = (Program::from_elf(&self.elf).unwrap(), spec.unwrap().unwrap());
        let mut machine = Machine::new(program.into(), &spec.to_machine_config(), None).unwrap();
        machine.run_until(spec.step_limit);
        let mut terminal_state = machine.get_terminal_state().unwrap();
        terminal_state.payout = payout;
        let trace = TraceReference::Full(Trace { checkpoints: vec![], terminal_state }.into());
        Action::Claim { job, trace, shards: None }
    }

    /// Makes the executor claim `payout`, of which 42 is right.
    fn claim_payout(&self, job: JobId, payout: u64) {
        self.apply_actions(EXECUTOR, [self.create_claim(job, payout)]);
        assert_eq!(self.get_job(job).claim_count, 1);
    }

    /// Makes every query fail that has a range for which `is_blocked` is true.
    fn block_reads(&self, is_blocked: impl Fn(&KeyRange) -> bool + Send + Sync + 'static) {
        self.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
            match query.ranges.iter().any(&is_blocked) {
                true => Vec::new(),
                false => encode(&chain.create_reply(chain.get_height(), query)),
            }
        })));
    }

    fn get_job(&self, id: JobId) -> Job {
        self.network.chain.lock().get_state().get_row::<Jobs>(&id).unwrap().unwrap()
    }

    fn settle_job(&self, id: JobId) {
        while self.get_job(id).settlement.is_none() {
            self.network.chain.lock().produce_block();
        }
    }

    /// Waits for a transaction whose action `is_expected`, and produces its block.
    async fn include_next(&self, is_expected: impl Fn(&Action) -> bool) {
        let is_sent = |transaction: &Transaction| is_expected(&transaction.body.action);
        wait_until(|| self.network.chain.lock().mempool.iter().any(is_sent)).await;
        self.network.chain.lock().produce_block();
    }

    /// Includes an extension of [`JOB`] in the last block of its window.
    async fn include_extension(&self) {
        self.include_extension_of(JOB).await
    }

    async fn include_extension_of(&self, job: JobId) {
        let chain = &self.network.chain;
        let deadline_height = self.get_job(job).window_deadline_height.unwrap();
        while chain.lock().get_height() + 1 < deadline_height {
            chain.lock().produce_block();
        }
        if self.get_job(job).window_deadline_height == Some(deadline_height) {
            let expected = Action::ExtendWindow { job, deadline_height };
            self.include_next(|action| *action == expected).await;
        }
    }

    /// Starts a watcher with one core, and returns once it has read the ledger.
    async fn start_watcher(&self, batch_ids: &[&str]) -> RunningWatcher {
        self.start_watcher_with_threads(batch_ids, 1).await
    }

    fn create_config(&self, thread_count: usize) -> WorkerConfig {
        let [genesis, key_file, data_dir] =
            ["genesis.json", "key", "data"].map(|name| self.directory.path().join(name));
        WorkerConfig {
            genesis,
            key_file,
            data_dir,
            validator_urls: self.network.urls.clone(),
            thread_count: std::num::NonZeroUsize::new(thread_count),
            ..WorkerConfig::default()
        }
    }

    async fn start_watcher_with_threads(
        &self,
        batch_ids: &[&str],
        thread_count: usize,
    ) -> RunningWatcher {
        self.start_watcher_with_config(batch_ids, self.create_config(thread_count)).await
    }

    async fn start_watcher_with_config(
        &self,
        batch_ids: &[&str],
        config: WorkerConfig,
    ) -> RunningWatcher {
        self.start_watcher_of(SELECTED_BENEFICIARY, batch_ids, config).await
    }

    async fn start_watcher_of(
        &self,
        beneficiary: &str,
        batch_ids: &[&str],
        config: WorkerConfig,
    ) -> RunningWatcher {
        let selection = JobSelection {
            owner: create_signer(OWNER).get_account(),
            batch_ids: batch_ids.iter().map(|id| id.to_string()).collect(),
            beneficiaries: [beneficiary.into()].into(),
        };
        let (sender, status) = watch::channel(None);
        let on_change = move |status: &WatchStatus| _ = sender.send_replace(Some(status.clone()));
        let task =
            async { _ = run_independent_watcher(config, selection, on_change).await.unwrap() };
        let mut watcher =
            RunningWatcher { status, _task: AbortOnDropHandle::new(tokio::spawn(task)) };
        watcher.wait_for_status(|status| !status.is_disconnected).await;
        watcher
    }
}

#[tokio::test]
async fn new_batches_are_read_in_one_request_and_only_once() {
    let fixture = Fixture::start().await;
    let mut watcher = fixture.start_watcher(&[]).await;
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let reads_specs = query.ranges.iter().any(|range| range.start[0] == JobSpecs::ID);
        counter.fetch_add(reads_specs.into(), Ordering::Relaxed);
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    fixture.submit_batches(0..100, 1, "other");
    fixture.submit_batches(100..101, 1, SELECTED_BENEFICIARY);
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    // A slow reply makes the client repeat its request to each other validator.
    assert!(request_count.load(Ordering::Relaxed) <= VALIDATOR_COUNT, "{request_count:?}");
}

#[tokio::test]
async fn a_beneficiary_is_selected_in_every_spelling_that_looks_the_same() {
    let fixture = Fixture::start().await;
    let spellings = ["12345", "0012345", "12345.0", "123450"];
    let specs =
        (0..).zip(spellings).map(|(index, reference)| fixture.create_spec(index, reference));
    fixture.apply_actions(OWNER, create_batch_actions(0, &Vec::from_iter(specs)));
    let mut watcher = fixture.start_watcher_of("012345", &[], fixture.create_config(1)).await;
    let coverage = watcher.wait_for_coverage(|coverage| coverage.backlog_count == 0).await;
    assert_eq!(coverage, Coverage { checked_count: 3, ..Coverage::default() });
}

#[tokio::test]
async fn verdicts_outlast_a_restart() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 3, SELECTED_BENEFICIARY);
    let mut watcher = fixture.start_watcher(&["night-0"]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 3).await;
    for (index, payout) in [(0, 42), (1, 7)] {
        fixture.claim_payout(JobId { index, ..JOB }, payout);
        fixture.settle_job(JobId { index, ..JOB });
    }
    let expected = watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    assert_eq!((expected.confirmed_count, expected.contradicted_count), (1, 1));
    drop(watcher);
    assert_eq!(
        fixture.start_watcher(&["night-0"]).await.wait_for_coverage(|_| true).await,
        expected
    );
}

#[tokio::test]
async fn a_lie_that_became_final_during_a_restart_is_contradicted() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    fixture
        .start_watcher(&[])
        .await
        .wait_for_coverage(|coverage| coverage.checked_count == 1)
        .await;
    fixture.claim_payout(JOB, 7);
    fixture.settle_job(JOB);
    let coverage = fixture.start_watcher(&[]).await.wait_for_coverage(|_| true).await;
    assert_eq!(coverage, Coverage { contradicted_count: 1, ..Coverage::default() });
}

/// The window does not open again if the executor then loses on purpose (C6).
#[tokio::test]
async fn a_verifiers_late_lie_is_answered_while_the_right_trace_leads() {
    let (fixture, owner) = (Fixture::start().await, create_signer(OWNER).get_account());
    let mut actions = create_batch_actions(0, &[fixture.create_spec(0, SELECTED_BENEFICIARY)]);
    let Action::CreateBatch(spec) = &mut actions[0] else { unreachable!() };
    spec.verifiers = vec![owner];
    fixture.apply_actions(OWNER, actions);
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    fixture.claim_payout(JOB, 42);
    let deadline_height = fixture.get_job(JOB).window_deadline_height.unwrap();
    while fixture.network.chain.lock().get_height() < deadline_height + 10 {
        fixture.network.chain.lock().produce_block();
    }
    fixture.apply_actions(OWNER, [fixture.create_claim(JOB, 7)]);
    assert_eq!(fixture.get_job(JOB).claim_count, 2);
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    assert_eq!(fixture.get_job(JOB).claim_count, 3);
}

#[tokio::test]
async fn the_window_of_a_claimed_job_is_extended_until_the_job_is_executed() {
    let fixture = Fixture::start().await;
    fixture.block_reads(|range| range.start[0] == Programs::ID);
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    let _watcher = fixture.start_watcher(&[]).await;
    fixture.claim_payout(JOB, 7);
    // Ten polls pass. A job that has only just been found may still end in time.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(fixture.network.chain.lock().mempool, []);
    for _ in 0..3 {
        fixture.include_extension().await;
    }
    fixture.network.set_all_faults(Fault::None);
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    assert_eq!(fixture.get_job(JOB).status, JobStatus::Disputed);
}

#[tokio::test]
async fn a_watcher_without_the_bond_extends_the_window_of_a_lie_until_its_replay() {
    let mut genesis = create_genesis();
    let min_bond = genesis.parameters.min_bond;
    genesis.balances.insert(create_signer(WATCHER).get_account(), Amount(2 * min_bond.0));
    let fixture = Fixture::start_with_genesis(genesis).await;
    let limit = Amount(1000 * min_bond.0);
    let spec = JobSpec { limit, ..fixture.create_spec(0, SELECTED_BENEFICIARY) };
    fixture.apply_actions(OWNER, create_batch_actions(0, &[spec]));
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    fixture.claim_payout(JOB, 7);
    for _ in 0..limits::MAX_EXTENSION_COUNT {
        fixture.include_extension().await;
    }
    assert_eq!(fixture.get_job(JOB).claim_count, 1);
    let state = fixture.network.chain.lock().get_state().clone();
    assert!(state.get_row::<tables::Replays>(&(JOB, ReplayTarget::Job)).unwrap().is_some());
}

#[tokio::test]
async fn every_page_of_a_huge_selection_has_the_jobs_whose_windows_close() {
    const DECOY_COUNT: u32 = 9000;
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    fixture.submit_batches(1..2, DECOY_COUNT, SELECTED_BENEFICIARY);
    fixture.claim_payout(JOB, 42);
    let mut watcher = fixture.start_watcher(&[]).await;
    let count_read_jobs = |coverage: &Coverage| coverage.backlog_count + coverage.checked_count;
    watcher.wait_for_coverage(|coverage| count_read_jobs(coverage) > DECOY_COUNT as usize).await;

    // Whether a request that reads `JOB` and the last decoy has also read the first decoy.
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let is_read = |batch, index| {
            let key = Jobs::encode_key(&JobId { batch, index });
            query.ranges.iter().any(|range| range.contains(&key))
        };
        if is_read(0, 0) && is_read(1, DECOY_COUNT - 1) {
            _ = sender.send(is_read(1, 0));
        }
        encode(&chain.create_reply(chain.get_height(), query))
    })));
    // The first one can be a repetition of the request that has read all new jobs.
    let mut flags = Vec::new();
    while flags.len() <= 2 * VALIDATOR_COUNT && !flags.contains(&false) {
        flags.extend(run_with_timeout(receiver.recv()).await);
    }
    assert!(flags.contains(&false), "each poll has read the whole selection");
}

#[tokio::test]
async fn a_lie_is_challenged_while_the_owners_other_rows_are_still_being_read() {
    for (table_id, is_batch_old) in [(JobSpecs::ID, false), (tables::Batches::ID, true)] {
        let fixture = Fixture::start().await;
        let actions = create_batch_actions(0, &[fixture.create_spec(0, SELECTED_BENEFICIARY)]);
        let (old_actions, new_actions) = actions.split_at(is_batch_old.into());
        fixture.apply_actions(OWNER, old_actions.to_vec());
        let _watcher = fixture.start_watcher(&[]).await;
        // No read that includes the row of batch 1 ever ends.
        let decoy_key = [table_id, 0, 0, 0, 1, 0, 0, 0, 0];
        fixture.block_reads(move |range| range.contains(&decoy_key));
        let decoy_actions = create_batch_actions(1, &[fixture.create_spec(0, "other")]);
        fixture.apply_actions(OWNER, [new_actions, &decoy_actions].concat());
        fixture.claim_payout(JOB, 7);
        fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
        assert_eq!(fixture.get_job(JOB).status, JobStatus::Disputed);
    }
}

#[tokio::test]
async fn a_primary_validator_that_lags_by_less_than_a_stale_reply_hides_no_lie() {
    let fixture = Fixture::start().await;
    fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
    fixture.apply_actions(OWNER, []);
    let (chain, height) = (&fixture.network.chain, fixture.network.chain.lock().get_height());
    // The replies stay at `height`, and their timestamps stay recent.
    fixture.network.set_all_faults(Fault::Forge(Arc::new(move |chain, query| {
        let timestamp_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let headers = vec![Header { timestamp_ms, ..chain.states[height as usize].0.clone() }];
        let keys = create_consensus_keys(VALIDATOR_COUNT);
        let finality = certificate::FinalityProof::sign(&chain.genesis, headers, &keys);
        encode(&api::QueryReply { finality, ..chain.create_reply(height, query) })
    })));
    chain.lock().faults[0] = Fault::Unavailable;
    let mut watcher = fixture.start_watcher(&[]).await;
    watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
    chain.lock().faults[0] = Fault::None;
    fixture.claim_payout(JOB, 7);
    fixture.include_next(|action| matches!(action, Action::Claim { .. })).await;
    assert_eq!(fixture.get_job(JOB).status, JobStatus::Disputed);
}

#[derive(Clone, Default)]
struct LogBuffer(Arc<Mutex<Vec<u8>>>);

impl std::io::Write for LogBuffer {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[tokio::test]
async fn a_challenge_is_reported_as_saved_only_with_receipts_in_time() {
    for (late_blocks, expected) in [(0, "has saved the challenge"), (1, "may be dropped")] {
        let (fixture, log) = (Fixture::start().await, LogBuffer::default());
        let writer = log.clone();
        let subscriber = tracing_subscriber::fmt().with_writer(move || writer.clone()).finish();
        // With a single dispatcher, a call site that another test reaches first stays disabled.
        let _second_dispatcher = tracing::Dispatch::new(tracing_subscriber::registry());
        let _guard = tracing::subscriber::set_default(subscriber);
        fixture.submit_batches(0..1, 1, SELECTED_BENEFICIARY);
        let mut watcher = fixture.start_watcher(&[]).await;
        watcher.wait_for_coverage(|coverage| coverage.checked_count == 1).await;
        fixture.claim_payout(JOB, 7);
        // A receipt names the height of the next block.
        let receipt_height = fixture.get_job(JOB).window_deadline_height.unwrap() + late_blocks;
        while fixture.network.chain.lock().get_height() + 1 < receipt_height {
            fixture.network.chain.lock().produce_block();
        }
        let read_log = || String::from_utf8(log.0.lock().clone()).unwrap();
        wait_until(|| read_log().contains("the challenge")).await;
        assert!(read_log().contains(expected), "{}", read_log());
    }
}
