//! The services of the compose file, as local processes on a production chain, and their preflight checks.

use crate::follower::fetch_http_status;
use crate::support::{self, TIMEOUT, acquire_network_permit, wait_until};
use gerdt_devnet::{PortAllocator, Signal};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, process::Stdio};
use tokio::process::Child;

/// The image's working directory.
const WORKING_DIRECTORY: &str = "/var/lib/gerdt";

#[derive(Deserialize)]
struct ServiceDefinition {
    command: Vec<String>,
    volumes: Vec<String>,
    healthcheck: Healthcheck,
}

#[derive(Deserialize)]
struct Healthcheck {
    test: Vec<String>,
}

struct Service {
    name: &'static str,
    definition: ServiceDefinition,
    /// Stands for [`WORKING_DIRECTORY`].
    directory: PathBuf,
    process: Option<Child>,
}

impl Service {
    /// `parent` is `GERDT_DIRECTORY`, and `port` that of the service's URL.
    fn create(name: &'static str, parent: &Path, port: u16) -> Self {
        let mut pieces = include_str!("../../../../deploy/container/compose.yaml").split("${");
        let start = pieces.next().unwrap().to_owned();
        let text = pieces.fold(start, |text, piece| {
            let (variable, remainder) = piece.split_once('}').unwrap();
            let value = match variable.starts_with("GERDT_DIRECTORY") {
                true => parent.display().to_string(),
                false => format!("http://127.0.0.1:{port}"),
            };
            text + &value + remainder
        });
        let document: serde_norway::Value = serde_norway::from_str(&text).unwrap();
        let definition: ServiceDefinition =
            serde_norway::from_value(document["services"][name].clone()).unwrap();
        let directory = parent.join(format!("{name}-container"));
        for volume in &definition.volumes {
            let map_path = |target: &str| {
                directory.display().to_string() + target.strip_prefix(WORKING_DIRECTORY).unwrap()
            };
            match volume.split(':').collect::<Vec<_>>()[..] {
                [WORKING_DIRECTORY] => fs::create_dir(&directory).unwrap(),
                [source, target, ..] => {
                    std::os::unix::fs::symlink(source, map_path(target)).unwrap()
                }
                _ => {}
            }
        }
        Self { name, definition, directory, process: None }
    }

    /// Returns whether the preflight succeeds, and the status of each check.
    async fn run_preflight(&self) -> (bool, BTreeMap<String, String>) {
        let config = self.definition.command.iter().find(|word| word.ends_with(".toml")).unwrap();
        let arguments = format!("preflight {} --json --config {config}", self.name);
        let output = support::create_command(&self.directory, &arguments).output().await.unwrap();
        eprintln!("{}", String::from_utf8_lossy(&output.stdout));
        let checks: Vec<BTreeMap<String, String>> = serde_json::from_slice(&output.stdout).unwrap();
        (
            output.status.success(),
            checks.iter().map(|check| (check["name"].clone(), check["status"].clone())).collect(),
        )
    }

    async fn assert_preflight_fails(&self, check_name: &str) {
        let (has_passed, checks) = self.run_preflight().await;
        assert_eq!((has_passed, checks[check_name].as_str()), (false, "failed"));
    }

    async fn start_process(&mut self) {
        assert!(self.run_preflight().await.0, "the preflight of {} has failed", self.name);
        let mut command =
            support::create_command(&self.directory, &self.definition.command.join(" "));
        self.process = Some(command.stdout(Stdio::null()).spawn().unwrap());
    }

    fn get_readiness_url(&self) -> &str {
        self.definition.healthcheck.test.last().unwrap()
    }

    async fn wait_for_status(&self, expected: u16) {
        let url = self.get_readiness_url();
        wait_until(&format!("{url} returns {expected}"), async || {
            fetch_http_status(url).await == Some(expected)
        })
        .await;
        assert_eq!(fetch_http_status(&url.replace("readyz", "healthz")).await, Some(200));
    }

    async fn stop_process(&mut self) {
        let mut process = self.process.take().unwrap();
        let id = rustix::process::Pid::from_raw(process.id().unwrap() as i32).unwrap();
        rustix::process::kill_process(id, Signal::TERM).unwrap();
        assert!(tokio::time::timeout(TIMEOUT, process.wait()).await.unwrap().unwrap().success());
    }
}

#[tokio::test]
async fn each_service_passes_its_preflight_becomes_ready_and_stops() {
    let (_permit, directory) = (acquire_network_permit().await, tempfile::tempdir().unwrap());
    let (root, mut allocator) = (directory.path(), PortAllocator::default());
    let ports = [(); 11].map(|()| allocator.allocate_port().unwrap());
    let run_command =
        async |arguments: &str| support::run_command(root, arguments).await.trim().to_owned();
    let append_text = |path: &str, text: String| {
        fs::write(root.join(path), fs::read_to_string(root.join(path)).unwrap() + &text).unwrap();
    };
    let mut entries = String::new();
    for index in 0..4 {
        let [peer, rpc] = [ports[index + 4], ports[index]].map(|port| format!("127.0.0.1:{port}"));
        let addresses = format!("--peer-address {peer} --rpc-url http://{rpc}");
        run_command(&format!(
            "key generate validator --dir {index}/validator --name v{index} {addresses}"
        ))
        .await;
        append_text(
            &format!("{index}/validator/validator.toml"),
            format!("peer_address = '{peer}'\nrpc_address = '{rpc}'\n"),
        );
        entries += &format!(" {index}/validator/validator.json");
    }
    let account = run_command("key generate account --dir bonds").await;
    let enroller =
        run_command(&format!("key generate enrolment --dir fleet --account {account}")).await;
    let watcher =
        run_command(&format!("key generate worker --dir watcher --account {account}")).await;
    run_command("key generate follower --dir follower").await;
    append_text("follower/follower.toml", format!("rpc_address = '127.0.0.1:{}'\n", ports[8]));
    for (path, port) in [("fleet/worker.toml", ports[9]), ("watcher/worker.toml", ports[10])] {
        append_text(path, format!("metrics_address = '127.0.0.1:{port}'\nthread_count = 1\n"));
    }
    run_command(&format!(
        "genesis create{entries} --chain-name x --currency EUR --balance {account}=1000000"
    ))
    .await;
    let validator_directories = (0..4).map(|index| format!("{index}/validator"));
    for name in
        validator_directories.chain(["bonds", "fleet", "watcher", "follower"].map(String::from))
    {
        fs::copy(root.join("genesis.json"), root.join(name).join("genesis.json")).unwrap();
    }
    let mut validators = [0, 1, 2, 3]
        .map(|index| Service::create("validator", &root.join(index.to_string()), ports[index]));
    let mut others = [("follower", 8), ("executor", 9), ("watcher", 10)]
        .map(|(name, index)| Service::create(name, root, ports[index]));

    others[0].assert_preflight_fails("validators").await;
    validators[0].start_process().await;
    validators[0].wait_for_status(503).await;
    validators[0].assert_preflight_fails("rpc_address").await;
    let key_path = root.join("1/validator/consensus.key");
    let key = fs::read(&key_path).unwrap();
    fs::copy(root.join("0/validator/consensus.key"), &key_path).unwrap();
    validators[1].assert_preflight_fails("membership").await;
    fs::write(&key_path, key).unwrap();
    for validator in &mut validators[1..] {
        validator.start_process().await;
    }
    for validator in &validators {
        validator.wait_for_status(200).await;
    }
    assert_eq!(others[0].run_preflight().await.1["clock"], "ok");
    for worker in &others[1..] {
        worker.assert_preflight_fails("account").await;
    }
    for arguments in [
        format!("change-keys --grant {enroller}=enroller --daily-fee-limit 1"),
        format!("authorize-worker {watcher}"),
    ] {
        run_command(&format!("account {arguments} --config bonds/client.toml")).await;
    }
    // A preflight may ask another validator than the one that has proven the authorization.
    wait_until("the watcher is authorized", async || others[2].run_preflight().await.0).await;
    for service in &mut others {
        service.start_process().await;
    }
    for service in &mut others {
        service.wait_for_status(200).await;
    }
    assert!(!root.join("fleet/data").exists(), "replicas would share a key");
    for service in others.iter_mut().chain(&mut validators) {
        service.stop_process().await;
    }
}
