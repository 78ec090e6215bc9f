//! Tasks on a runtime whose caches are filled in advance, so that it needs no validator.

use std::time::Duration;

use futures::FutureExt;
use gerdt_client::ClientOptions;
use gerdt_consensus::simulation::create_genesis;
use gerdt_engine::workloads::Workload;
use gerdt_types::{Amount, SecretKey, Task};

use super::*;
use crate::{HonestHooks, TaskOutput, daemon::run_task};

const ENDLESS_STEPS: u64 = 1 << 44;

/// Also returns the socket of the runtime's only validator, which never answers.
fn create_runtime() -> (Arc<WorkerRuntime>, std::net::TcpListener) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let validator_urls = vec![format!("http://{}", listener.local_addr().unwrap())];
    let options = ClientOptions { validator_urls, ..ClientOptions::default() };
    let client = Client::new(create_genesis(1, 1000), options).unwrap();
    let runtime = WorkerRuntime::new(client, Engine::Interpreter, NonZeroUsize::MIN, 0);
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
