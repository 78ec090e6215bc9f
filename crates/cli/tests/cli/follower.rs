//! Followers beside a lying validator, while they are killed, paused, wiped and promoted.

use crate::support::{TestNetwork, wait_until};
use gerdt_client::{Client, ClientConfig, files};
use gerdt_devnet::{DevnetOptions, PortAllocator, Signal};
use gerdt_testkit::adversary::{ReplyPolicy, SyncPolicy, ValidatorBehavior};
use gerdt_types::tables::{Accounts, Jobs, Table};
use gerdt_types::{Action, Amount, Height, Parameters, PublicKey};
use gerdt_validator::{HEALTH_PATH, MIN_RETAINED_BLOCK_COUNT, READINESS_PATH};
use std::{cell::Cell, fs};
use tokio::process::Child;

/// A validator counts as caught up within this many blocks too.
const MAX_LAG_BLOCKS: Height = 16;
const RECIPIENT: PublicKey = PublicKey([9; 32]);

/// Returns the HTTP status of `url`, or `None` if nothing listens.
pub async fn fetch_http_status(url: &str) -> Option<u16> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    Some(http.get(url).send().await.ok()?.status().as_u16())
}

pub async fn wait_until_ready(url: &str) {
    let url = format!("{url}{READINESS_PATH}");
    wait_until(&format!("{url} succeeds"), async || fetch_http_status(&url).await == Some(200))
        .await;
}

struct Follower<'a> {
    network: &'a TestNetwork,
    config_file: &'static str,
    url: String,
    process: Option<Child>,
}

impl<'a> Follower<'a> {
    /// Appends `fields` to the generated `config_file`, and writes `reader.toml` for its clients.
    fn new(network: &'a TestNetwork, config_file: &'static str, port: u16, fields: &str) -> Self {
        let (path, url) = (network.get_file_path(config_file), format!("http://127.0.0.1:{port}"));
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, format!("{text}rpc_address = '127.0.0.1:{port}'\n{fields}")).unwrap();
        let config = ClientConfig::load(&network.get_file_path("client.toml")).unwrap();
        let config = ClientConfig { validator_urls: vec![url.clone()], ..config };
        files::write_config(&network.get_file_path("reader.toml"), &config).unwrap();
        Self { network, config_file, url, process: None }
    }

    /// Returns a client that accepts a reply of any height.
    fn create_client(&self) -> Client {
        let config = ClientConfig::load(&self.network.get_file_path("reader.toml")).unwrap();
        ClientConfig { height_file: None, ..config }.create_client().unwrap()
    }

    fn start_process(&mut self, role: &str) {
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(self.network.get_file_path("follower.log"));
        let mut command =
            self.network.create_command(&format!("{role} run --config {}", self.config_file));
        self.process = Some(command.stderr(log.unwrap()).spawn().unwrap());
    }

    async fn kill_process(&mut self) {
        let mut process = self.process.take().unwrap();
        assert_eq!(process.try_wait().unwrap(), None, "the follower has exited");
        process.kill().await.unwrap();
    }

    fn send_signal(&self, signal: Signal) {
        let id = self.process.as_ref().unwrap().id().unwrap();
        rustix::process::kill_process(rustix::process::Pid::from_raw(id as i32).unwrap(), signal)
            .unwrap();
    }

    /// Starts it, and asserts that its first reply is no older than the state of `client`.
    async fn start_and_catch_up(&mut self, client: &Client) {
        let (height, reader) = (client.fetch_height().await.unwrap(), self.create_client());
        self.start_process("follower");
        wait_until("the follower answers", async || reader.fetch_height().await.is_ok()).await;
        assert!(
            reader.get_height() + MAX_LAG_BLOCKS >= height,
            "{} < {height}",
            reader.get_height()
        );
    }

    async fn wait_for_component(&self, name: &str, expected: &str) {
        let client = self.create_client();
        wait_until(&format!("{name} has {expected:?}"), async || {
            let status = client.fetch_node_status().await;
            status.is_ok_and(|status| {
                status.components.get(name).is_some_and(|text| text.contains(expected))
            })
        })
        .await;
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.network.get_file_path("follower.log")).unwrap()
    }
}

impl Drop for Follower<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- follower\n{}", self.read_log());
        }
    }
}

async fn wait_for_blocks(client: &Client, block_count: Height) {
    let height = client.fetch_height().await.unwrap() + block_count;
    wait_until("blocks are final", async || {
        client.fetch_height().await.is_ok_and(|actual| actual > height)
    })
    .await;
}

#[tokio::test]
async fn a_follower_survives_kills_a_pause_a_wiped_disk_and_a_lying_validator() {
    let parameters = Parameters {
        block_interval_ms: 25,
        base_lease_blocks: 4000,
        retention_blocks: 2 * MIN_RETAINED_BLOCK_COUNT,
        result_retention_blocks: 2 * MIN_RETAINED_BLOCK_COUNT,
        ..Parameters::for_devnet()
    };
    let mut network = TestNetwork::create(DevnetOptions {
        retained_block_count: MIN_RETAINED_BLOCK_COUNT,
        parameters,
        ..crate::results::create_options()
    })
    .await;
    let behavior = ValidatorBehavior {
        corrupts_stored_bytes: true,
        reply_policy: ReplyPolicy::Stale,
        sync_policy: SyncPolicy::Corrupt,
        censored_lanes: [gerdt_types::Lane::General].into(),
        ..Default::default()
    };
    network.devnet.set_behavior("validator-0", &behavior).unwrap();
    let client = network.devnet.start_network().await.unwrap();
    network.run_command("key generate follower --dir follower --genesis genesis.json").await;
    let (mut ports, liar_url) =
        (PortAllocator::default(), &client.get_genesis().validators.0[0].rpc_url);
    let fields = format!("bootstrap_urls = ['{liar_url}']\n");
    let mut follower =
        Follower::new(&network, "follower/follower.toml", ports.allocate_port().unwrap(), &fields);
    follower.start_and_catch_up(&client).await;

    let jobs = "job_id,beneficiary,limit,steps,seed,kernel,result_bytes\na,b,250000.00,2000000,1,stencil,20000\n";
    fs::write(network.get_file_path("night.csv"), jobs).unwrap();
    for arguments in ["batch submit night.csv --batch-id night", "batch wait night"] {
        network.run_command(&format!("{arguments} --config reader.toml")).await;
    }
    network.assert_settles_correctly("night").await;
    let expected_report = network.run_command("batch report night").await;

    let (signer, transfer_count, is_done) =
        (network.devnet.load_submitter().unwrap(), Cell::new(0), Cell::new(false));
    let transfer = Action::Transfer { recipient: RECIPIENT, amount: Amount(1) };
    let send_transfers = async {
        while !is_done.get() {
            let outcomes = client.submit_actions(&signer, vec![transfer.clone(); 20]).await;
            transfer_count.set(transfer_count.get() + outcomes.iter().flatten().count() as u64);
        }
    };
    let inject_faults = async {
        // The lags need a few blocks, many blocks, and a state sync.
        for lag_blocks in [0, 40, 2 * MIN_RETAINED_BLOCK_COUNT] {
            follower.kill_process().await;
            wait_for_blocks(&client, lag_blocks).await;
            follower.start_and_catch_up(&client).await;
        }
        follower.send_signal(Signal::STOP);
        wait_for_blocks(&client, 40).await;
        follower.send_signal(Signal::CONT);
        wait_for_blocks(&follower.create_client(), 60).await;
        follower.kill_process().await;
        fs::remove_dir_all(network.get_file_path("follower/data")).unwrap();
        follower.start_and_catch_up(&client).await;
        is_done.set(true);
    };
    tokio::join!(send_transfers, inject_faults);
    let reader = follower.create_client();
    reader.submit_action(&signer, transfer).await.unwrap();
    let account = reader.get_row::<Accounts>(&RECIPIENT).await.unwrap().value.unwrap();
    assert_eq!(account.balance, Amount(transfer_count.get() + 1));
    let overdraft = Action::Transfer { recipient: RECIPIENT, amount: Amount(u64::MAX / 2) };
    assert!(reader.submit_action(&signer, overdraft).await.unwrap_err().get_refusal().is_some());
    let log = follower.read_log();
    assert!(log.contains("sent an invalid block") && log.contains("finished a state sync"));

    // It then answers from its own archive, with every validator down.
    wait_until("the job is archived", async || {
        reader
            .read_live_ranges(vec![Jobs::get_prefix_range(&())])
            .await
            .is_ok_and(|rows| rows.value[0].is_empty())
    })
    .await;
    wait_for_blocks(&reader, 16).await;
    let height = reader.get_height();
    wait_until("the follower has the archive", async || {
        reader.fetch_node_status().await.unwrap().get_states().archive_height >= Some(height)
    })
    .await;
    network.devnet.reopen().unwrap().kill_nodes(|_| true).unwrap();
    follower.wait_for_component("consensus", "0 of 3").await;
    assert!(follower.read_log().contains("too few validators reply"));
    fs::remove_file(network.get_file_path("client.height")).unwrap();
    assert_eq!(
        network.run_command("batch report night --config reader.toml").await,
        expected_report
    );
    for (path, expected) in [(HEALTH_PATH, 200), (READINESS_PATH, 503)] {
        assert_eq!(fetch_http_status(&format!("{}{path}", follower.url)).await, Some(expected));
    }
}

#[tokio::test]
async fn a_follower_tracks_validator_changes_and_becomes_a_validator_with_its_data() {
    let parameters =
        Parameters { block_interval_ms: 50, epoch_length_blocks: 40, ..Parameters::for_devnet() };
    let network =
        TestNetwork::start(DevnetOptions { parameters, ..crate::results::create_options() }).await;
    let (client, mut ports) = (network.devnet.create_client().unwrap(), PortAllocator::default());
    let [peer_port, rpc_port] = [(); 2].map(|()| ports.allocate_port().unwrap());
    network
        .run_command(&format!(
            "key generate validator --dir new --genesis genesis.json --name new \
             --peer-address 127.0.0.1:{peer_port} --rpc-url http://127.0.0.1:{rpc_port}"
        ))
        .await;
    let fields = format!("peer_address = '127.0.0.1:{peer_port}'\n");
    let mut follower = Follower::new(&network, "new/validator.toml", rpc_port, &fields);
    follower.start_and_catch_up(&client).await;
    wait_until_ready(&follower.url).await;
    network.submit_jobs("night", 1, 2_000_000).await;
    network.assert_settles_correctly("night").await;

    network.change_validators(1, "--remove validator-0 --add new/validator.json").await;
    follower.wait_for_component("role", "key is in the validator set").await;
    network.devnet.reopen().unwrap().kill_nodes(|node| node.name == "validator-0").unwrap();
    wait_for_blocks(&follower.create_client(), 45).await;
    network
        .run_command("evidence export night --job job-0 --output receipt --config reader.toml")
        .await;
    follower.kill_process().await;
    fs::remove_dir_all(network.get_file_path("new/data")).unwrap();
    follower.start_and_catch_up(&client).await;

    follower.kill_process().await;
    follower.start_process("validator");
    wait_until_ready(&follower.url).await;
    // Each quorum then needs its votes.
    network.devnet.reopen().unwrap().kill_nodes(|node| node.name == "validator-1").unwrap();
    wait_for_blocks(&client, 10).await;
    let log = follower.read_log();
    let start_line = log.lines().find(|line| line.contains("the validator started")).unwrap();
    assert!(!start_line.contains("height=0 "), "{start_line}");
}
