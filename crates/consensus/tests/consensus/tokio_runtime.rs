//! Real sockets and files.

use crate::{cluster::create_genesis, test_application::TestApplication};
use gerdt_consensus::runtime::{Supervisor, run_on_tokio};
use gerdt_consensus::simulation::SimulatedIdentity;
use gerdt_consensus::{Application, Consensus, ConsensusConfig, MAX_PEER_MESSAGE_BYTES};
use gerdt_store::DiskFile;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{fs, net::TcpListener, time::Duration};
use tokio::net::TcpSocket;

/// Returns each validator's configuration with the socket that reserves its port. It does not
/// listen, so the validator can bind the port too.
fn create_configs(validator_count: u8) -> (Vec<ConsensusConfig>, Vec<TcpSocket>) {
    let mut genesis = create_genesis(validator_count, 4);
    let sockets = Vec::from_iter((0..validator_count).map(|_| TcpSocket::new_v4().unwrap()));
    for (validator, socket) in genesis.validators.0.iter_mut().zip(&sockets) {
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        validator.peer_address = socket.local_addr().unwrap().to_string();
    }
    let genesis = Arc::new(genesis);
    let configs = (0..).zip(&sockets).map(|(index, socket)| ConsensusConfig {
        validator_changes: Vec::new(),
        listen_address: socket.local_addr().unwrap(),
        ..SimulatedIdentity(index).create_config(genesis.clone())
    });
    (configs.collect(), sockets)
}

#[test]
fn validators_exchange_messages_and_restart_from_their_files() {
    let (configs, _reservations) = create_configs(2);
    let nodes = Vec::from_iter(configs.into_iter().map(|config| {
        (config, tempfile::tempdir().unwrap(), Arc::new(TestApplication::default()))
    }));
    for target_height in [5, 10] {
        let finished_count = AtomicUsize::new(0);
        let run_node = |(config, directory, application): &(
            ConsensusConfig,
            tempfile::TempDir,
            Arc<TestApplication>,
        )| {
            run_on_tokio(directory.path(), async |context| {
                let mut consensus = Consensus::new(context.child("node"), config.clone()).unwrap();
                let (sender, mut receiver) = consensus.open_channel(0);
                let check_progress = async {
                    let message = receiver.receive().await;
                    assert_ne!(message.sender, config.operator_key.get_public_key());
                    assert!(message.bytes == message.sender.0.repeat(MAX_PEER_MESSAGE_BYTES / 32));
                    while application.get_executed_height() < target_height {
                        tokio::time::sleep(Duration::from_millis(50)).await;
                    }
                    finished_count.fetch_add(1, Ordering::Relaxed);
                };
                let send_messages = async {
                    while finished_count.load(Ordering::Relaxed) < nodes.len() {
                        let key = config.operator_key.get_public_key();
                        sender.broadcast(key.0.repeat(MAX_PEER_MESSAGE_BYTES / 32));
                        tokio::time::sleep(Duration::from_millis(500)).await;
                    }
                };
                tokio::select! {
                    error = consensus.run(application.clone()) => panic!("{error}"),
                    _ = tokio::time::sleep(Duration::from_secs(300)) => panic!("timeout"),
                    _ = futures::future::join(check_progress, send_messages) => {}
                }
            })
            .unwrap();
        };
        std::thread::scope(|scope| {
            nodes.iter().for_each(|node| drop(scope.spawn(|| run_node(node))))
        });
    }
}

#[test]
fn an_address_in_use_is_reported() {
    let (mut configs, _reservations) = create_configs(1);
    let address = configs[0].listen_address;
    let _listener = TcpListener::bind(address).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let error = run_on_tokio(directory.path(), |context| {
        Consensus::new(context, configs.remove(0)).unwrap().run(Arc::<TestApplication>::default())
    });
    assert!(
        error.unwrap().to_string().starts_with(&format!("cannot listen for peers on {address}"))
    );
}

/// Returns whether reading `path` reaches the device. A file system in memory has none.
fn is_read_from_device(path: &std::path::Path) -> bool {
    let get_counter = || {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
        counters.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
    };
    let previous_counter = get_counter();
    fs::read(path).unwrap();
    get_counter() != previous_counter
}

#[test]
fn startup_evicts_cached_pages_that_a_failed_sync_may_have_left() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [journal, control] = ["data/votes-0/00", "control"].map(|name| directory.path().join(name));
    fs::create_dir_all(journal.parent().unwrap()).unwrap();
    [&journal, &control].iter().for_each(|path| fs::write(path, [1; 8192]).unwrap());
    fs::File::open(&control).unwrap().sync_and_evict().unwrap();
    run_on_tokio(&directory.path().join("data"), async |_| ()).unwrap();
    assert_eq!(is_read_from_device(&journal), is_read_from_device(&control));
}
