//! Leases on a running network (S1-S6). Delays are counted in blocks.

use crate::support::{TestNetwork, wait_until};
use gerdt_client::files;
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_types::tables::{Accounts, Batches, ExecutionCounts, Jobs, Programs, Workers};
use gerdt_types::{AccountId, Action, Amount, BatchSpec, PublicKey};
use gerdt_worker::WorkerConfig;

fn edit_worker_config(network: &TestNetwork, name: &str, edit: impl FnOnce(&mut WorkerConfig)) {
    let path = network.devnet.get_node(name).unwrap().get_config_path();
    let mut config = files::load_config(&path).unwrap();
    edit(&mut config);
    files::write_config(&path, &config).unwrap();
}

async fn count_single_party_jobs(network: &TestNetwork) -> usize {
    let client = network.devnet.create_client().unwrap();
    client.scan_rows::<ExecutionCounts>(&()).await.unwrap().value.len()
}

#[tokio::test]
async fn dead_watchers_cost_a_job_one_late_lease() {
    let options = DevnetOptions { executor_count: 1, watcher_count: 6, ..Default::default() };
    let mut network = TestNetwork::create(options.clone()).await;
    network.devnet.start_network().await.unwrap();
    let client = network.devnet.create_client().unwrap();
    // The live watcher is the one that the ledger would try last.
    let mut watchers = client.scan_rows::<Workers>(&()).await.unwrap().value;
    watchers.retain(|(_, worker)| worker.role == gerdt_types::Role::Watcher);
    let (live_id, _) =
        watchers.iter().max_by_key(|(id, worker)| (!worker.last_lease_height, *id)).unwrap();
    let is_dead = |node: &gerdt_devnet::Node| {
        let key = files::read_key(&node.get_file_path("node.key")).unwrap();
        node.role == NodeRole::Watcher && key.get_public_key() != *live_id
    };
    network.devnet.kill_nodes(is_dead).unwrap();
    network.submit_jobs("night", 1, 1_000_000).await;
    assert!(network.assert_settles_correctly("night").await[0].verified);

    let (_, job) = client.scan_rows::<Jobs>(&()).await.unwrap().value.remove(0);
    let delay_blocks = job.settlement.unwrap().height - job.added_height;
    let late_blocks = options.parameters.base_lease_blocks / 2;
    assert!((late_blocks..=140).contains(&delay_blocks), "{delay_blocks}");
}

#[tokio::test]
async fn a_faulty_executor_on_the_verifiers_account_decides_no_payout() {
    let options = DevnetOptions {
        executor_count: 1,
        executor_behaviors: gerdt_testkit::adversary::list_liars(1),
        ..Default::default()
    };
    let mut network = TestNetwork::create(options).await;
    let verifier = network.devnet.load_submitter().unwrap().get_account();
    let executor = network.devnet.get_node("executor-0").unwrap().account;
    edit_worker_config(&network, "executor-0", |config| config.account = Some(verifier));
    network.devnet.start_nodes(|node| node.role == NodeRole::Validator).unwrap();
    let client = network.devnet.create_client().unwrap();
    wait_until("blocks flow", async || client.fetch_height().await.is_ok()).await;
    network.run_command(&format!("account authorize-worker {executor}")).await;
    network.devnet.start_network().await.unwrap();

    network.submit_jobs("night", 6, 1_000_000).await;
    let rows = network.assert_settles_correctly("night").await;
    assert!(rows.iter().all(|row| row.verified && row.eliminated_claims == 0), "{rows:?}");
    assert_eq!(count_single_party_jobs(&network).await, 6);
}

#[tokio::test]
async fn an_executor_runs_only_the_jobs_of_the_owners_that_it_lists() {
    let mut network = TestNetwork::create(DevnetOptions::default()).await;
    let submitter = network.devnet.load_submitter().unwrap().get_account();
    let stranger: AccountId = PublicKey([9; 32]);
    for (name, owner) in [("executor-0", stranger), ("executor-1", submitter)] {
        edit_worker_config(&network, name, |config| config.owners = [owner].into());
    }
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("night", 6, 1_000_000).await;
    network.assert_settles_correctly("night").await;

    let client = network.devnet.create_client().unwrap();
    let jobs = client.scan_rows::<Jobs>(&()).await.unwrap().value;
    let executor = network.devnet.get_node("executor-1").unwrap().account;
    assert!(jobs.iter().all(|(_, job)| job.lease.unwrap().account == executor), "{jobs:?}");
    let account = client.get_row::<Accounts>(&executor).await.unwrap().value.unwrap();
    assert_eq!(account.penalties, Amount::ZERO);
}

#[tokio::test]
async fn a_batch_that_cannot_close_within_a_day_needs_a_confirmation() {
    let network =
        TestNetwork::start(DevnetOptions { executor_count: 0, ..Default::default() }).await;
    let client = network.devnet.create_client().unwrap();
    let command = "batch submit jobs.csv --batch-id night";
    for (job_count, rate, expected) in [
        (3000, "1e9", &["for 1.1 days", "watch_cores = 64", "a cap of 5.00e8"][..]),
        (1, "1e7", &["for 1.2 days", "longest job give", "--allow-late-close (Python"]),
    ] {
        let rows = (0..job_count).map(|index| format!("{index},b,10,1e12,montecarlo,0\n"));
        let header = "job_id,beneficiary,limit,steps,kernel,result_bytes\n".to_owned();
        std::fs::write(network.get_file_path("jobs.csv"), header + &String::from_iter(rows))
            .unwrap();
        let command = format!("{command} --rate {rate}");
        let output = network.create_command(&command).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success(), "{message}");
        assert!(expected.iter().all(|text| message.contains(text)), "{message}");
        assert!(client.scan_rows::<Programs>(&()).await.unwrap().value.is_empty());
        assert!(client.scan_rows::<Batches>(&()).await.unwrap().value.is_empty());
    }
    network.run_command(&format!("{command} --rate 1e7 --allow-late-close")).await;
    // The batch exists, so a repetition needs no confirmation.
    network.run_command(&format!("{command} --rate 1e7")).await;

    // The jobs that an interrupted submission lacks get their windows at the repetition.
    wait_until("the batch is visible", async || client.fetch_jobs(0).await.is_ok()).await;
    let spec = BatchSpec { name: "partial".into(), ..client.fetch_batch(0).await.unwrap().spec };
    let rates = [(client.fetch_jobs(0).await.unwrap().value[0].0.program, 10_000_000)].into();
    let signer = network.devnet.load_submitter().unwrap();
    client.submit_action(&signer, Action::CreateRatedBatch { spec, rates }).await.unwrap();
    let command = "batch submit jobs.csv --batch-id partial";
    wait_until("the command's client finds the batch", async || {
        network.run_command(&format!("{command} --dry-run")).await.contains("exists")
    })
    .await;
    let message = network.run_failing_command(&format!("{command} --rate 1e7")).await;
    assert!(message.contains("for 1.2 days"), "{message}");
    let expected = ["\"partial\" exists with 0 of 1 jobs", "10.00", "escrow", "batch cancel"];
    assert!(expected.iter().all(|text| message.contains(text)), "{message}");
    assert!(!message.contains("Nothing was spent"), "{message}");
    network.run_command(&format!("{command} --rate 1e7 --allow-late-close")).await;
}
