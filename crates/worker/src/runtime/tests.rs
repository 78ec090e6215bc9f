//! Tasks on a runtime whose caches are filled in advance, so that it needs no validator.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use gerdt_client::ClientOptions;
use gerdt_consensus::simulation::create_genesis;
use gerdt_engine::workloads::Workload;
use gerdt_types::{Amount, Interval, SecretKey, Task};

use super::*;
use crate::{HonestHooks, TaskContext, TaskOutput, WorkerHooks, daemon::run_task};

const ENDLESS_STEPS: u64 = 1 << 44;

/// Also returns the socket of the runtime's only validator, which never answers.
fn create_runtime() -> (Arc<WorkerRuntime>, std::net::TcpListener) {
    create_runtime_with_progress(None)
}

fn create_runtime_with_progress(
    progress: Option<ProgressDirectory>,
) -> (Arc<WorkerRuntime>, std::net::TcpListener) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let validator_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let options = ClientOptions { validator_urls, ..ClientOptions::from_genesis() };
    let client = Client::new(create_genesis(1, 1000), options).unwrap();
    let runtime = WorkerRuntime::with_files(
        client,
        Engine::Interpreter,
        NonZeroUsize::MIN,
        0,
        progress,
        None,
    );
    let version = MachineVersion::V1;
    let program = LoadedProgram::load(Workload::default().get_elf(), runtime.engine).unwrap();
    runtime.machine_versions.lock().put(0, Arc::new(version.into()));
    runtime.programs.lock().put((create_spec(1000).program, version), Arc::new(program.into()));
    (runtime, listener)
}

fn create_spec(steps: u64) -> JobSpec {
    Workload { steps, ..Workload::default() }.create_job_spec("a".into(), "b".into(), Amount(9))
}

/// Puts a data file that differs for each `index` into the cache.
fn insert_data(runtime: &WorkerRuntime, index: u32) -> Arc<SharedData> {
    let data = Arc::new(SharedData::new(vec![index as u8 + 1; 100]).unwrap());
    runtime.data_files.lock().put(data.get_commitment(), Arc::new(data.clone().into()));
    data
}

fn create_lease(assigned_height: u64) -> Task {
    Task::Execute {
        assigned_height,
        late_height: 0,
        declared_ms: 0,
        is_claimable: true,
        occupies_slot: true,
        leading_trace: None,
    }
}

async fn run_job(
    runtime: &Arc<WorkerRuntime>,
    index: u32,
    spec: JobSpec,
    task: Task,
) -> TaskOutput {
    let signer = Arc::new(SecretKey::from_seed([1; 32]).into());
    run_task(runtime, &signer, &HonestHooks, JobId { batch: 0, index }, spec.into(), task).await
}

async fn assert_lease_preempts(task: Task) {
    let (runtime, _listener) = create_runtime();
    tokio::select! {
        biased;
        _ = run_job(&runtime, 0, create_spec(ENDLESS_STEPS), task) => unreachable!(),
        _ = run_job(&runtime, 1, create_spec(1000), create_lease(5)) => {}
        () = tokio::time::sleep(Duration::from_secs(60)) => panic!("the lease got no core"),
    }
}

#[tokio::test]
async fn a_lease_preempts_a_later_lease() {
    assert_lease_preempts(create_lease(6)).await;
}

#[tokio::test]
async fn a_lease_preempts_the_recomputation_of_a_result() {
    assert_lease_preempts(Task::Store { number: 0 }).await;
}

/// The daemon applies no further order here, so each lease keeps the rank with which it starts.
#[tokio::test]
async fn a_lending_lease_that_starts_again_takes_no_core_from_those_before_it() {
    // The short lease is on time, or else lends its core and has the turn.
    for leases in [vec![(5, 0, 0)], vec![(9, 0, 0), (5, 0, 0)]] {
        for has_data in [false, true] {
            let (runtime, _listener) = create_runtime();
            runtime
                .apply_lending_order(Some(LendingOrder { leases: leases.clone(), kept_count: 0 }));
            let data = has_data.then(|| insert_data(&runtime, 0));
            let create_job = |steps| JobSpec {
                data: data.as_ref().map(|data| data.get_commitment()),
                ..create_spec(steps)
            };
            // With data, two of them can hold every permit.
            let long_leases =
                join_all([0, 2].map(|index| {
                    run_job(&runtime, index, create_job(ENDLESS_STEPS), create_lease(5))
                }));
            tokio::select! {
                biased;
                _ = long_leases => unreachable!(),
                _ = run_job(&runtime, 1, create_job(1000), create_lease(9)) => {}
                () = tokio::time::sleep(Duration::from_secs(60)) => panic!("the lease got no core"),
            }
        }
    }
}

/// The third lease on the only core cancels the first, and then saves its own progress.
#[tokio::test]
async fn a_cancelled_lease_keeps_its_saved_progress_until_it_ends() {
    let directory = tempfile::tempdir().unwrap();
    let progress = ProgressDirectory::open(directory.path().into(), Duration::ZERO).unwrap();
    let (runtime, _listener) = create_runtime_with_progress(Some(progress));
    let has_save = |index: u32| directory.path().join(format!("0-{index}")).exists();
    let mut leases = Vec::new();
    for index in 0..5 {
        if index == 4 {
            assert_eq!([0, 1, 2, 3].map(has_save), [true; 4]);
            drop(leases.remove(0));
        }
        let lease = create_lease(9 - u64::from(index));
        leases.push(run_job(&runtime, index, create_spec(1 << 33), lease).boxed_local());
        while !has_save(index) {
            let tasks = join_all(leases.iter_mut());
            tokio::time::timeout(Duration::from_millis(10), tasks).await.unwrap_err();
        }
    }
    assert_eq!([0, 1].map(has_save), [false, true]);
}

#[tokio::test]
async fn ended_jobs_do_not_retain_their_data_files() {
    let (runtime, _listener) = create_runtime();
    let used_file = insert_data(&runtime, 99);
    let mut files = Vec::new();
    for index in 0..6 {
        let data = insert_data(&runtime, index);
        let spec = JobSpec { data: Some(data.get_commitment()), ..create_spec(1000) };
        runtime.load_execution(JobId { batch: 0, index }, &spec).await.unwrap();
        files.push(Arc::downgrade(&data));
    }
    assert_eq!(Vec::from_iter(files.iter().map(|file| file.strong_count())), [0, 0, 0, 0, 0, 1]);
    assert!(runtime.data_files.lock().contains(&used_file.get_commitment()));
}

#[tokio::test]
async fn only_two_leases_per_thread_load_their_data_files() {
    let (runtime, _listener) = create_runtime();
    let files = Vec::from_iter((0..5).map(|index| insert_data(&runtime, index)));
    let mut leases = futures::future::join_all((0..).zip(&files).map(|(index, data)| {
        let spec = JobSpec { data: Some(data.get_commitment()), ..create_spec(ENDLESS_STEPS) };
        run_job(&runtime, index, spec, create_lease(5))
    }));
    assert!((&mut leases).now_or_never().is_none());
    assert_eq!(Vec::from_iter(runtime.executions.lock().iter().map(|(job, _)| job.index)), [1, 0]);
}

#[tokio::test]
async fn late_leases_with_data_files_yield_one_permit_to_the_leases_that_are_on_time() {
    let (runtime, _listener) = create_runtime();
    let files = Vec::from_iter((0..4).map(|index| insert_data(&runtime, index)));
    let start_lease = |index: u32, steps, assigned_height, late_height| {
        let data = Some(files[index as usize].get_commitment());
        let mut lease = create_lease(assigned_height);
        if let Task::Execute { late_height: height, .. } = &mut lease {
            *height = late_height;
        }
        run_job(&runtime, index, JobSpec { data, ..create_spec(steps) }, lease)
    };
    let mut late_leases = join_all([0, 1].map(|index| start_lease(index, ENDLESS_STEPS, 5, 8)));
    let mut short_leases = join_all([2, 3].map(|index| start_lease(index, 1000, 9, 20)));
    assert!((&mut late_leases).now_or_never().is_none());
    assert!((&mut short_leases).now_or_never().is_none());

    let order = crate::lending::LendingOrder { leases: vec![(5, 8, 0); 2], kept_count: 0 };
    runtime.apply_lending_order(Some(order));
    assert!((&mut late_leases).now_or_never().is_none());
    // The test, the cache and a loaded execution each have a reference.
    let is_loaded = |index: usize| Arc::strong_count(&files[index]) > 2;
    assert_eq!([0, 1].map(is_loaded), [true, false]);
    tokio::select! {
        _ = &mut late_leases => unreachable!(),
        _ = short_leases => {}
        () = tokio::time::sleep(Duration::from_secs(60)) => panic!("the leases got no permit"),
    }
    assert!(late_leases.now_or_never().is_none());
    assert_eq!(runtime.executions.lock().iter().next().unwrap().0.index, 1);
}

/// Loads the program `index` from `elf` unless the cache has it, as a download would.
async fn load_program(runtime: &WorkerRuntime, index: u8, elf: &[u8]) -> Arc<LoadedProgram> {
    let key = (Hash([index; 32]), MachineVersion::V1);
    let create_cell = || Arc::new(LoadedProgram::load(elf, runtime.engine).unwrap().into());
    runtime.programs.lock().get_or_insert(key, create_cell);
    runtime.load_program(key.0, key.1, None).await.unwrap()
}

#[tokio::test]
async fn the_tasks_of_more_than_eight_programs_share_one_copy_of_each() {
    let (runtime, _listener) = create_runtime();
    let mut programs = Vec::new();
    for index in (0..12).chain(0..12) {
        programs.push(load_program(&runtime, index, Workload::default().get_elf()).await);
    }
    assert!(programs.iter().zip(&programs[12..]).all(|(first, second)| Arc::ptr_eq(first, second)));
}

/// Returns a program of 3 MiB that takes about 100 MiB when it is loaded.
fn build_large_program() -> Vec<u8> {
    const TWO_COMPRESSED_NOPS: u32 = 0x0001_0001;
    gerdt_vm::assembler::build_extended_elf(&vec![TWO_COMPRESSED_NOPS; 3 << 18], &[])
}

#[tokio::test]
async fn unused_programs_are_evicted_by_size() {
    let ((runtime, _listener), elf) = (create_runtime(), build_large_program());
    let mut programs = Vec::new();
    for index in 0..4 {
        programs.push(Arc::downgrade(&load_program(&runtime, index, &elf).await));
    }
    assert_eq!(Vec::from_iter(programs.iter().map(|program| program.strong_count())), [0, 0, 1, 1]);
}

#[tokio::test]
async fn waiting_leases_do_not_keep_their_large_programs_in_memory() {
    let ((runtime, _listener), elf) = (create_runtime(), build_large_program());
    let mut leases =
        vec![run_job(&runtime, 9, create_spec(ENDLESS_STEPS), create_lease(4)).boxed_local()];
    assert!((&mut leases[0]).now_or_never().is_none());
    for index in 0..4 {
        load_program(&runtime, index, &elf).await;
        let spec = JobSpec { program: Hash([index; 32]), ..create_spec(1000) };
        let mut lease = run_job(&runtime, index.into(), spec, create_lease(5)).boxed_local();
        assert!((&mut lease).now_or_never().is_none());
        leases.push(lease);
    }
    let programs = runtime.programs.lock();
    let used_count = programs.len() - list_unused_entries(&programs).count();
    assert!(used_count <= 2, "{used_count} are in use");
}

#[tokio::test]
async fn small_programs_stay_loaded_for_the_leases_that_wait_for_a_permit() {
    let (runtime, _listener) = create_runtime();
    let mut programs = Vec::new();
    for index in 0..12 {
        programs.push(load_program(&runtime, index, Workload::default().get_elf()).await);
    }
    let start_round = |first_index: u32, steps| {
        let runtime = &runtime;
        join_all((0..12).map(move |index| {
            let spec = JobSpec { program: Hash([index as u8; 32]), ..create_spec(steps) };
            run_job(runtime, first_index + index, spec, create_lease((first_index + index).into()))
        }))
    };
    let (first_round, mut second_round) = (start_round(0, 1000), start_round(12, ENDLESS_STEPS));
    tokio::select! {
        biased;
        _ = first_round => {}
        _ = &mut second_round => unreachable!(),
    }
    let programs = Vec::from_iter(programs.into_iter().map(|program| Arc::downgrade(&program)));
    runtime.evict_large_programs();
    assert!(programs.iter().all(|program| program.strong_count() > 0));
}

/// Makes one move in each game, and then waits for its opponent.
struct StalledGames(tokio::sync::mpsc::UnboundedSender<()>);

impl WorkerHooks for StalledGames {
    async fn perform_task(&self, context: TaskContext) -> Result<TaskOutput, WorkerError> {
        let interval = Interval { start: 0, end: 1 };
        context
            .run_move(interval, |execution, token| execution.compute_hashes(&[1], token))
            .await?;
        self.0.send(()).unwrap();
        std::future::pending().await
    }
}

#[tokio::test]
async fn stalled_games_keep_only_the_inputs_that_fit_the_budget() {
    let ((runtime, _listener), elf) = (create_runtime(), build_large_program());
    let (sender, mut moves) = tokio::sync::mpsc::unbounded_channel();
    let (hooks, signer) = (StalledGames(sender), Arc::new(SecretKey::from_seed([1; 32]).into()));
    let (mut games, mut programs) = (Vec::new(), Vec::new());
    for index in 0..5 {
        programs.push(Arc::downgrade(&load_program(&runtime, index, &elf).await));
        let spec = JobSpec { program: Hash([index; 32]), ..create_spec(1000) };
        let job = JobId { batch: 0, index: index.into() };
        let task = Task::Play(crate::plan::tests::PAIRING);
        games.push(run_task(&runtime, &signer, &hooks, job, spec.into(), task).boxed_local());
        tokio::select! {
            _ = join_all(games.iter_mut()) => unreachable!(),
            _ = moves.recv() => {}
        }
    }
    // One is pinned, and the cache has the latest two.
    let is_loaded = programs.iter().map(|program| program.strong_count() > 0);
    assert_eq!(Vec::from_iter(is_loaded), [true, false, false, true, true]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn only_the_latest_data_file_keeps_its_host_file_whatever_the_programs() {
    const FILE_BYTES: usize = 12_345;
    let (runtime, _listener) = create_runtime();
    for index in 0..4 {
        load_program(&runtime, index, Workload::default().get_elf()).await;
        let data = Arc::new(SharedData::new(vec![index; FILE_BYTES]).unwrap());
        let commitment = data.get_commitment();
        runtime.data_files.lock().put(commitment, Arc::new(data.into()));
        let spec =
            JobSpec { program: Hash([index; 32]), data: Some(commitment), ..create_spec(1000) };
        let execution =
            runtime.load_execution(JobId { batch: 0, index: index.into() }, &spec).await;
        execution.unwrap().compute_hashes(&[1], &Default::default()).unwrap();
    }
    let paths = std::fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let files = paths.filter_map(|path| std::fs::metadata(path).ok());
    assert_eq!(files.filter(|file| file.len() == FILE_BYTES as u64).count(), 1);
}

#[tokio::test]
async fn the_leases_of_one_dataset_do_not_keep_a_second_from_opening_but_a_third_waits() {
    let (runtime, _listener) = create_runtime();
    let roots = [1, 1, 1, 2, 3].map(|byte| Hash([byte; 32]));
    let mut leases = futures::future::join_all((0..).zip(roots).map(|(index, root)| {
        let spec = JobSpec { dataset: Some(root), ..create_spec(ENDLESS_STEPS) };
        run_job(&runtime, index, spec, create_lease(5))
    }));
    assert!((&mut leases).now_or_never().is_none());
    assert_eq!(roots.map(|root| runtime.has_dataset(root)), [true, true, true, true, false]);
}

#[tokio::test]
async fn a_recomputed_result_outlives_its_cache_entry() {
    let (runtime, _listener) = create_runtime();
    let (job, spec) = (JobId { batch: 0, index: 0 }, create_spec(1000));
    let result = crate::results::buffer_result(&runtime, job, &spec).await.unwrap();
    let expected = runtime.results.cache.load_result(job).unwrap();
    runtime.results.cache.retain_results(|_| false);
    assert_eq!((result.loader)(), Some(expected));
}

#[tokio::test]
async fn one_thread_recomputes_many_results_before_any_is_stored() {
    let (runtime, _listener) = create_runtime();
    let workload = Workload { steps: 1000, result_bytes: 1000, ..Workload::default() };
    let spec = workload.create_job_spec("a".into(), "b".into(), Amount(9));
    let results = (0..100)
        .map(|index| crate::results::buffer_result(&runtime, JobId { batch: 0, index }, &spec));
    let results = futures::future::try_join_all(results);
    let results = tokio::time::timeout(Duration::from_secs(60), results).await;
    assert!(results.unwrap().unwrap().iter().all(|result| (result.loader)().is_some()));
}

#[tokio::test]
async fn the_upload_of_a_cached_result_loads_no_data_file() {
    let (runtime, _listener) = create_runtime();
    let data = Some(SharedData::new(vec![1; 100]).unwrap().get_commitment());
    runtime.results.cache.insert_result(JobId { batch: 0, index: 0 }, vec![1; 100]);
    let spec = JobSpec { data, ..create_spec(1000) };
    let mut upload = run_job(&runtime, 0, spec, Task::Store { number: 0 }).boxed_local();
    assert!((&mut upload).now_or_never().is_none());
    assert!(runtime.data_files.lock().is_empty());
}

#[tokio::test]
async fn a_configured_worker_sends_the_credential_of_its_account() {
    use gerdt_types::api::{CREDENTIAL_HEADER, Credential};
    use tokio::io::{AsyncBufReadExt, BufReader};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed([1; 32]));
    let account = SecretKey::from_seed([2; 32]).get_public_key();
    let config = crate::WorkerConfig {
        key_file: directory.path().join("key"),
        data_dir: directory.path().join("data"),
        account: Some(account),
        validator_urls: vec![url.clone()],
        ..Default::default()
    };
    gerdt_client::files::write_key(&config.key_file, &key).unwrap();
    let client =
        Client::new(create_genesis(1, 1000), config.create_client_options().unwrap()).unwrap();
    let credential = Credential::new(&client.get_chain_id(), &key, account, &url);
    tokio::spawn(async move { client.fetch_height().await });
    let (mut stream, mut head) =
        (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while stream.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    assert!(
        head.contains(&format!("{CREDENTIAL_HEADER}: {}", credential.format_header())),
        "{head}"
    );
}

#[tokio::test]
async fn a_result_beyond_the_held_bytes_or_steps_releases_its_batch_and_no_other() {
    for (held_count, run_steps) in [(127, 1000), (3, 10_000_000_000)] {
        let (runtime, _listener) = create_runtime();
        let start_hold = |batch, run_steps| {
            runtime.results.hold.wait_for_release(&runtime.client, batch, 100, run_steps).boxed()
        };
        let mut other = start_hold(1, 1000);
        let mut held = Vec::from_iter((0..held_count).map(|_| start_hold(0, run_steps)));
        assert!((&mut other).now_or_never().is_none());
        assert!(held.iter_mut().all(|hold| hold.now_or_never().is_none()));

        assert_eq!(start_hold(0, run_steps).now_or_never(), Some(Ok(())));
        assert!(held.into_iter().all(|hold| hold.now_or_never() == Some(Ok(()))));
        assert_eq!(start_hold(0, 1000).now_or_never(), Some(Ok(())));
        assert!(other.now_or_never().is_none());
    }
}
