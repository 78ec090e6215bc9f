//! The genesis ceremony and changes of the validator set.

use crate::disputes::{UNREACHED_BLOCKS, create_network, list_eliminations, scan_table};
use crate::results::create_options;
use crate::support::{self, TestNetwork, wait_until};
use gerdt_client::ReportRow;
use gerdt_devnet::{DevnetOptions, NodeRole};
use gerdt_testkit::adversary::{Strategy, WorkerBehavior};
use gerdt_types::storage::{SHARD_DOWNLOAD_PATH, Shard};
use gerdt_types::tables::{ActiveValidators, Replays, Workers};
use gerdt_types::{Genesis, Parameters, ValidatorInfo, api, decode, encode};
use serde_json::{Value, json};
use std::{fs, process::Stdio};

#[tokio::test]
async fn ceremony_is_reproducible_and_detects_tampering() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let assert_fails = async |arguments: &str, expected: &str| {
        let message = support::run_failing_command(directory, arguments).await;
        assert!(message.contains(expected), "`{arguments}`: {message}");
    };
    for name in ["a", "b", "c", "d"] {
        let addresses =
            format!("--peer-address {name}.invalid:1 --rpc-url http://{name}.invalid:2");
        let arguments = format!("key generate validator --dir {name} --name {name} {addresses}");
        support::run_command(directory, &arguments).await;
        assert_fails(&arguments, "not empty").await;
    }
    let addresses = "--peer-address e.invalid:1 --rpc-url http://e.invalid:76010";
    assert_fails(&format!("key generate validator --dir e --name e {addresses}"), "76010").await;
    let account = support::run_command(directory, "key generate account --dir treasury").await;
    let create_arguments = |names: &str, options: &str| {
        let files = String::from_iter(names.chars().map(|name| format!(" {name}/validator.json")));
        format!(
            "genesis create{files} --chain-name x --currency EUR --balance {}=5{options}",
            account.trim()
        )
    };
    assert_fails(&create_arguments("abcd", ""), "in under 8.7 days").await;
    assert_fails(&create_arguments("abcd", " --parameter min_bond=7"), "watch_cores=N").await;
    assert!(!directory.join("genesis.json").exists());
    let create_arguments =
        |names, options| create_arguments(names, &format!(" --parameter watch_cores=64{options}"));
    let summary = support::run_command(directory, &create_arguments("abcd", "")).await;
    assert_eq!(support::run_command(directory, &create_arguments("dcab", "")).await, summary);
    let verification = "genesis verify genesis.json --validator a/validator.json";
    assert_eq!(support::run_command(directory, verification).await, summary);
    for (names, options, expected) in [
        ("abc", "", "fewer than 4"),
        ("abca", "", "same name"),
        ("abcd", " --parameter min_bond=7.50", "exists with other content"),
        ("abcd", " --cap a/validator.json=1e9", "exists with other content"),
        ("abcd", " --cap absent.elf=1e9", "absent.elf"),
        ("abcd", " --parameter min_bnod=7", "unknown field"),
        ("abcd", " --parameter dissection_arity=1", "expected 2 to 1024"),
    ] {
        assert_fails(&create_arguments(names, options), expected).await;
    }

    let path = directory.join("genesis.json");
    let original = gerdt_client::files::load_genesis(&path).unwrap();
    assert_eq!((original.is_test_network, &original.parameters), (false, &Parameters::default()));
    let assert_detected = async |alter: fn(&mut Genesis), expected| {
        let mut genesis = original.clone();
        alter(&mut genesis);
        gerdt_client::files::write_genesis(&path, &genesis).unwrap();
        assert_fails(
            &format!("{verification} --chain-id {}", original.compute_chain_id()),
            expected,
        )
        .await;
    };
    assert_detected(|genesis| genesis.is_test_network = true, "--test-network").await;
    assert_detected(|genesis| genesis.validators.0[0].rpc_url.push('0'), "omits or alters").await;
    assert_detected(
        |genesis| genesis.validators.0[1].proof_of_possession[9] ^= 1,
        "proof_of_possession",
    )
    .await;
    assert_detected(|genesis| genesis.balances.clear(), "the chain id is").await;
    assert_detected(|genesis| genesis.validators.0[3].rpc_url += "/\x1b[8m", "control character")
        .await;

    let mut old_genesis = Genesis { protocol_version: 2, ..original };
    old_genesis.parameters.watch_cores = 0;
    gerdt_client::files::write_genesis(&path, &old_genesis).unwrap();
    let summary = support::run_command(directory, verification).await;
    assert!(summary.contains("protocol    version 2 (latest"), "{summary}");
}

#[tokio::test]
async fn an_error_escapes_the_control_characters_of_a_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let text = r#"{"protocol_version": 5, "currency": "EUR", "\u001b[8m": 1}"#;
    fs::write(directory.path().join("genesis.json"), text).unwrap();
    let error = support::run_failing_command(directory.path(), "genesis verify genesis.json").await;
    assert!(error.contains("[8m") && !error.contains('\x1b'), "{error:?}");
}

async fn wait_until_complete(rpc_url: &str, shard_count: usize) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let expected = format!("complete; {shard_count} shards held");
    wait_until(&format!("{rpc_url} votes and reports {expected}"), async || {
        let Ok(response) = http.get(format!("{rpc_url}{}", api::STATUS_PATH)).send().await else {
            return false;
        };
        let status: api::NodeStatus = response.json().await.unwrap();
        status.is_voting
            && status.components.get("results").is_some_and(|text| text.starts_with(&expected))
    })
    .await;
}

impl TestNetwork {
    /// Has validators 1 to 3 approve `change`, and waits until it is set number `set_index`.
    pub async fn change_validators(&self, set_index: u32, change: &str) {
        self.run_command(&format!("validator-set propose {change} --output {set_index}.json"))
            .await;
        for index in 1..=3 {
            let key = format!("--operator-key-file nodes/validator-{index}/node.key");
            self.run_command(&format!("validator-set approve {set_index}.json {key}")).await;
        }
        self.wait_for_validator_set(set_index).await;
    }

    /// Appends `fields` to the generated configuration in `directory`, and runs that validator.
    fn start_new_validator(&self, directory: &str, fields: &str) -> tokio::process::Child {
        let path = self.get_file_path(directory).join("validator.toml");
        fs::write(&path, fs::read_to_string(&path).unwrap() + fields).unwrap();
        let arguments = format!("validator run --config {directory}/validator.toml");
        self.create_command(&arguments).stderr(Stdio::null()).spawn().unwrap()
    }

    async fn generate_rotated_key(&self, member: &ValidatorInfo, directory: &str) {
        let ValidatorInfo { name, peer_address, rpc_url, .. } = member;
        self.run_command(&format!(
            "key generate validator --dir {directory} --name {name} --peer-address {peer_address} \
             --rpc-url {rpc_url} --operator-key-file nodes/{name}/node.key"
        ))
        .await;
    }

    async fn wait_for_validator_set(&self, set_index: u32) {
        wait_until("the set is active", async || {
            scan_table::<ActiveValidators>(self).await.iter().any(|(_, row)| row.0 == set_index)
        })
        .await;
    }
}

/// The replay's committee is the first two validators, and it never widens. Validator 0 is dead,
/// so the dispute can end only if the committee follows the change that replaces it.
#[tokio::test]
async fn dispute_results_and_wiped_disk_survive_a_replacement_and_a_key_rotation() {
    let parameters = Parameters {
        epoch_length_blocks: 40,
        base_game_blocks: 8,
        base_replay_blocks: UNREACHED_BLOCKS,
        base_widening_blocks: UNREACHED_BLOCKS,
        ..Parameters::for_devnet()
    };
    let mut network = create_network(parameters, &[WorkerBehavior::default()]).await;
    network.devnet.start_network().await.unwrap();
    network.submit_jobs("before", 3, 2_000_000).await;
    network.assert_settles_correctly("before").await;
    let client = network.devnet.create_client().unwrap();
    let members = client.get_genesis().validators.0.clone();
    for member in &members {
        wait_until_complete(&member.rpc_url, 3).await;
    }

    network.devnet.kill_nodes(|node| ["validator-0", "executor-0"].contains(&&*node.name)).unwrap();
    let liar = WorkerBehavior { strategy: Strategy::Silent, ..WorkerBehavior::create_liar(0) };
    network.devnet.set_behavior("executor-0", &liar).unwrap();
    network.devnet.start_nodes(|node| node.role == NodeRole::Executor).unwrap();
    network.submit_jobs("disputed", 1, 2_000_000).await;
    wait_until("the replay has one attestation", async || {
        scan_table::<Replays>(&network)
            .await
            .iter()
            .any(|(_, replay)| replay.attestations.len() == 1)
    })
    .await;

    // The new validator swaps the dead validator's two reserved ports, so both of its addresses are new.
    let (peer_address, rpc_address) =
        (members[0].rpc_url.replace("http://", ""), &members[0].peer_address);
    let addresses = format!("--peer-address {peer_address} --rpc-url http://{rpc_address}");
    network
        .run_command(&format!(
            "key generate validator --dir new --genesis genesis.json --name new {addresses}"
        ))
        .await;
    let listeners = format!("peer_address = '{peer_address}'\nrpc_address = '{rpc_address}'\n");
    let _new_validator = network.start_new_validator("new", &listeners);
    network.change_validators(1, "--remove validator-0 --add new/validator.json").await;
    network.assert_settles_correctly("disputed").await;
    assert_eq!(list_eliminations(&network).await.len(), 1);
    let replay = "validator-set approve 1.json --operator-key-file new/operator.key";
    assert!(network.run_failing_command(replay).await.contains("the current set is 1"));

    let rpc_url = &members[1].rpc_url;
    network.generate_rotated_key(&members[1], "rotated").await;
    network.change_validators(2, "--remove validator-1 --add rotated/validator.json").await;
    network.devnet.kill_nodes(|node| node.name == "validator-1").unwrap();
    let node = network.devnet.get_node("validator-1").unwrap();
    fs::rename(network.get_file_path("rotated/consensus.key"), node.get_file_path("consensus.key"))
        .unwrap();
    fs::remove_dir_all(&node.data_dir).unwrap();
    network.devnet.start_nodes(|node| node.name == "validator-1").unwrap();
    wait_until_complete(rpc_url, 4).await;

    // From here on every quorum needs both the new validator and the rotated key.
    network.devnet.kill_nodes(|node| ["validator-2", "executor-0"].contains(&&*node.name)).unwrap();
    network.devnet.set_behavior("executor-0", &WorkerBehavior::default()).unwrap();
    network.devnet.start_nodes(|node| node.role == NodeRole::Executor).unwrap();
    network.submit_jobs("after", 2, 2_000_000).await;
    network.assert_settles_correctly("after").await;
    wait_until_complete(rpc_url, 6).await;
    for batch_id in ["before", "disputed", "after"] {
        let rows: Vec<ReportRow> = network.run_json(&format!("batch report {batch_id}")).await;
        network
            .run_command(&format!("result get {batch_id} job-0 --output result.bin --no-recompute"))
            .await;
        let result = fs::read(network.get_file_path("result.bin")).unwrap();
        assert_eq!(Some(gerdt_vm::compute_result_root(&result)), rows[0].result_root);
    }
    let status: Value = network.run_json("validator-set show").await;
    assert_eq!((&status["set_index"], &status["approvals"]), (&json!(2), &json!({})));
}

/// Validator 0 is down throughout, so every block needs a vote of the rotating validator.
#[tokio::test]
async fn validator_switches_to_its_next_key_with_f_validators_down() {
    let parameters = Parameters { epoch_length_blocks: 20, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[]).await;
    network.devnet.start_network().await.unwrap();
    network.devnet.kill_nodes(|node| node.name == "validator-0").unwrap();
    let client = network.devnet.create_validator_client("validator-1").unwrap();
    let member = client.get_validators().0[1].clone();
    let key_path = network.get_file_path("nodes/validator-1/consensus.key");
    let next_key_path = network.get_file_path("nodes/validator-1/consensus.key.next");
    let wait_for_key_status = async |expected: &str| {
        wait_until(&format!("next_key contains {expected}"), async || {
            client.fetch_node_status().await.is_ok_and(|status| {
                status.components.get("next_key").is_some_and(|text| text.contains(expected))
            })
        })
        .await
    };
    let restart_validators = async |network: &mut TestNetwork| {
        network.devnet.kill_nodes(|node| node.role == NodeRole::Validator).unwrap();
        network.devnet.start_nodes(|node| node.name != "validator-0").unwrap();
        let mut first_height = None;
        wait_until("blocks resume", async || {
            let height = client.fetch_height().await;
            height.is_ok_and(|height| height > *first_height.get_or_insert(height) + 2)
        })
        .await
    };
    fs::write(&next_key_path, "truncated").unwrap();
    wait_for_key_status("64 hexadecimal digits").await;

    for (set_index, directory) in [(1, "first"), (2, "second"), (3, "third")] {
        network.generate_rotated_key(&member, directory).await;
        let change = format!("--remove validator-1 --add {directory}/validator.json");
        let has_warning = async || {
            let arguments = format!("validator-set propose {change} --output {set_index}.json");
            let output = network.create_command(&arguments).output().await.unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8_lossy(&output.stderr)
                .contains("does not report its new consensus key")
        };
        assert!(has_warning().await);
        fs::rename(network.get_file_path(directory).join("consensus.key"), &next_key_path).unwrap();
        let next_key = gerdt_client::files::read_consensus_key(&next_key_path).unwrap();
        wait_for_key_status(&hex::encode(next_key.get_public_key())).await;
        assert!(!has_warning().await);
        if set_index == 3 {
            restart_validators(&mut network).await;
        }
        network.change_validators(set_index, &change).await;
        if set_index == 3 {
            restart_validators(&mut network).await;
        }
        fs::rename(&next_key_path, &key_path).unwrap();
        wait_for_key_status("none").await;
    }

    // A validator that is starting or paused during both renames never sees the next file.
    network.generate_rotated_key(&member, "fourth").await;
    fs::rename(network.get_file_path("fourth/consensus.key"), &key_path).unwrap();
    network.change_validators(4, "--remove validator-1 --add fourth/validator.json").await;

    network.devnet.kill_nodes(|_| true).unwrap();
    let arguments = "preflight validator --json --config nodes/validator-1/config.toml";
    let output = network.create_command(arguments).output().await.unwrap();
    let checks: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    let membership = checks.iter().find(|check| check["name"] == "membership").unwrap();
    assert_eq!(membership["status"], "warning", "{membership}");
}

/// The last new validator starts with an empty disk, and no key of the genesis accepts its connections.
#[tokio::test]
async fn validator_joins_through_bootstrap_urls_when_no_genesis_validator_remains() {
    let parameters = Parameters { epoch_length_blocks: 20, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[]).await;
    network.devnet.start_network().await.unwrap();
    replace_genesis_validators(&mut network, 4, false).await;
}

/// Gives the first `count` validators new keys and empty disks, and returns their processes. With
/// `swaps_ports`, both addresses of each are new too.
async fn replace_genesis_validators(
    network: &mut TestNetwork,
    count: usize,
    swaps_ports: bool,
) -> Vec<tokio::process::Child> {
    let mut members = network.devnet.create_client().unwrap().get_validators().0;
    for member in members[..count].iter_mut().filter(|_| swaps_ports) {
        (member.peer_address, member.rpc_url) =
            (member.rpc_url.replace("http://", ""), format!("http://{}", member.peer_address));
    }
    let urls = Vec::from_iter(members.iter().map(|member| &member.rpc_url));
    let mut key_paths =
        Vec::from_iter(members.iter().map(|member| format!("nodes/{}/node.key", member.name)));
    let mut new_validators = Vec::new();
    for (index, ValidatorInfo { name, peer_address, rpc_url, .. }) in
        members[..count].iter().enumerate()
    {
        let identity = format!("--name {name} --peer-address {peer_address} --rpc-url {rpc_url}");
        let command =
            format!("key generate validator --dir {index} --genesis genesis.json {identity}");
        let operator = network.run_command(&command).await;
        let command =
            format!("account transfer {} 10 --transfer-id {index} --new-account", operator.trim());
        network.run_command(&command).await;

        let mut command = format!(
            "validator-set propose --remove {name} --add {index}/validator.json --output {index}.json"
        );
        if index == members.len() - 1 {
            assert!(network.run_failing_command(&command).await.contains("validator_urls"));
            command += " --replace-genesis-validators";
        }
        network.run_command(&command).await;
        let command = format!("validator-set review {index}.json --validator 0/validator.json");
        network.run_command(&command).await;
        key_paths.remove(0);
        for path in &key_paths {
            let command = format!("validator-set approve {index}.json --operator-key-file {path}");
            network.run_command(&command).await;
        }
        key_paths.push(format!("{index}/operator.key"));
        network.wait_for_validator_set(index as u32 + 1).await;

        network.devnet.kill_nodes(|node| node.name == *name).unwrap();
        let rpc_address = rpc_url.replace("http://", "");
        let fields = format!(
            "peer_address = '{peer_address}'\nrpc_address = '{rpc_address}'\nbootstrap_urls = {urls:?}"
        );
        new_validators.push(network.start_new_validator(&index.to_string(), &fields));
        wait_until_complete(rpc_url, 0).await;
    }
    new_validators
}

/// A longer reply would exceed the downloader's limit, which then discards all of it (R6).
#[tokio::test]
async fn a_holder_serves_one_shard_after_the_set_shrinks_and_grows_again() {
    let parameters = Parameters { epoch_length_blocks: 40, ..Parameters::for_devnet() };
    let options = DevnetOptions { validator_count: 5, parameters, ..create_options() };
    let network = TestNetwork::start(options).await;
    network.submit_results(&[100_000]).await;
    let client = network.wait_until_stored().await;
    let members = client.get_genesis().validators.0.clone();
    let download_indexes = async || {
        let body = encode(&vec![0u64]).into();
        let reply = client.post_bytes(&members[0].rpc_url, SHARD_DOWNLOAD_PATH, body, 1 << 20);
        let lists: Vec<Vec<Shard>> = decode(&reply.await.unwrap()).unwrap();
        Vec::from_iter(lists[0].iter().map(|shard| shard.index))
    };
    // A set of five needs a fourth approval.
    network.run_command("validator-set propose --remove validator-4 --output first.json").await;
    let key = "--operator-key-file nodes/validator-0/node.key";
    network.run_command(&format!("validator-set approve first.json {key}")).await;
    network.change_validators(1, "--remove validator-4").await;
    wait_until("holder 0 serves two shards", async || download_indexes().await == [0, 4]).await;

    fs::write(network.get_file_path("removed.json"), json!(members[4]).to_string()).unwrap();
    network.change_validators(2, "--add removed.json").await;
    wait_until("holder 0 serves one shard", async || download_indexes().await == [0]).await;
    network.assert_results("shards").await;
}

/// The validator has no `bootstrap_urls`, and knows no key of the current set but its own.
#[tokio::test]
async fn last_validator_of_the_genesis_recovers_from_an_empty_disk() {
    let parameters = Parameters { epoch_length_blocks: 20, ..Parameters::for_devnet() };
    let mut network = create_network(parameters, &[]).await;
    network.devnet.start_network().await.unwrap();
    let members = network.devnet.create_client().unwrap().get_validators().0;
    let _validators = replace_genesis_validators(&mut network, members.len() - 1, false).await;
    let ValidatorInfo { name, rpc_url, .. } = members.last().unwrap();
    network.devnet.kill_nodes(|node| node.name == *name).unwrap();
    let node = network.devnet.get_node(name).unwrap();
    fs::remove_dir_all(&node.data_dir).unwrap();
    let arguments = format!("validator run --config {}", node.get_config_path().display());
    let _validator = network.create_command(&arguments).stderr(Stdio::null()).spawn().unwrap();
    wait_until_complete(rpc_url, 0).await;
}

/// Three validators are replaced, and the fourth crashes.
#[tokio::test]
async fn replays_enrolments_and_preflights_need_no_validator_of_the_genesis() {
    let parameters =
        Parameters { epoch_length_blocks: 20, base_game_blocks: 8, ..Parameters::for_devnet() };
    let liar = WorkerBehavior { strategy: Strategy::Silent, ..WorkerBehavior::create_liar(0) };
    let mut network = create_network(parameters, &[liar]).await;
    network.devnet.start_network().await.unwrap();
    let (account, enroller) = crate::enrolment::create_fleet(&network).await;
    let grant = format!("--grant {enroller}=enroller --daily-fee-limit 1");
    network.run_command(&format!("account change-keys {grant} --config bonds/client.toml")).await;
    // The enrolled executor serves only its own account, and so leaves the job to the liar.
    let config_path = network.get_file_path("fleet/worker.toml");
    let config = fs::read_to_string(&config_path).unwrap() + &format!("owners = ['{account}']\n");
    fs::write(config_path, config).unwrap();
    let start_executor = |network: &TestNetwork| {
        let mut command = network.create_command("executor run --config fleet/worker.toml");
        command.stderr(Stdio::null()).spawn().unwrap()
    };
    let mut executor = start_executor(&network);
    let _validators = replace_genesis_validators(&mut network, 3, true).await;
    network.devnet.kill_nodes(|node| node.role == NodeRole::Validator).unwrap();

    let jobs =
        "job_id,beneficiary,limit,step_limit,input\njob-0,policy-0,1000,100000000,3.2 1000 10\n";
    fs::write(network.get_file_path("own.csv"), jobs).unwrap();
    fs::write(network.get_file_path("own.data"), "1\n".repeat(1000)).unwrap();
    fs::write(network.get_file_path("own.elf"), include_bytes!("../../../../guests/elf/flood.elf"))
        .unwrap();
    network
        .run_command("batch submit own.csv --batch-id own --program own.elf --data own.data")
        .await;
    network.run_command("batch wait own --timeout 120").await;
    assert_eq!(list_eliminations(&network).await.len(), 1);

    executor.kill().await.unwrap();
    let client = network.devnet.create_client().unwrap();
    let restart_height = client.fetch_height().await.unwrap();
    network.run_command("preflight executor --config fleet/worker.toml").await;
    let _executor = start_executor(&network);
    wait_until("the enrolled executor has registered again", async || {
        let mut workers = scan_table::<Workers>(&network).await.into_iter().map(|row| row.1);
        workers.any(|worker| {
            worker.account.to_string() == account && worker.registration_height > restart_height
        })
    })
    .await;
}
