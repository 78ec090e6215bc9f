use super::*;
use crate::{NodeConfig, ValidatorHooks, fixture};
use gerdt_consensus::{Consensus, ConsensusConfig, runtime::run_on_tokio};
use gerdt_store::Store;
use gerdt_types::certificate::ConsensusKey;
use gerdt_types::{Action, Changes, Hash, Replay, ReplayStatement, SecretKey, encode};
use std::{path::Path, time::Duration};
use tokio::sync::{Notify, mpsc};

const TEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct AttestationObserver(Notify);

impl ValidatorHooks for AttestationObserver {
    fn alter_action(&self, action: &mut Action) {
        if matches!(action, Action::Attest(_)) {
            self.0.notify_one();
        }
    }
}

/// Creates the service of a node whose consensus does not run, so the test controls its state.
fn create_service<E: Runtime>(
    context: E,
    directory: &Path,
    hooks: Arc<dyn ValidatorHooks>,
) -> ReplayService<E> {
    let (genesis, seed) = (fixture::create_genesis(&[[1, 2]]), fixture::get_validator_seed(0));
    let consensus = ConsensusConfig {
        validator_changes: Default::default(),
        genesis: genesis.clone().into(),
        operator_key: SecretKey::from_seed(seed),
        consensus_key: ConsensusKey::from_seed(seed),
        listen_address: ([127, 0, 0, 1], 0).into(),
    };
    let handle =
        Consensus::new(context.child("consensus"), consensus.clone()).unwrap().get_handle();
    let config = NodeConfig {
        consensus,
        store: Store::open(directory.join("state")).unwrap().into(),
        archive_disk: Arc::new(gerdt_store::MemoryDisk::default()),
        thread_count: NonZeroUsize::MIN,
        retained_block_count: crate::MIN_RETAINED_BLOCK_COUNT,
        hooks: Some(hooks),
    };
    ReplayService {
        context,
        node: Node::new(config, handle, mpsc::channel(1).0).unwrap(),
        client: Client::new(genesis, gerdt_client::ClientOptions::from_genesis()).unwrap(),
        runner: Arc::new(InlineRunner),
        slots: slots::Slots::new(1),
        inbox: inbox::Inbox::new(INBOX_CAPACITY_BYTES, directory.into(), 0),
        relay_budget: Semaphore::new(RELAY_CAPACITY_BYTES),
        counters: Mutex::default(),
    }
}

#[test]
fn task_attests_a_replay_that_is_created_again_before_its_deletion_is_certified() {
    let directory = tempfile::tempdir().unwrap();
    let run_test = async |context| {
        let observer = Arc::new(AttestationObserver::default());
        let service = create_service(context, directory.path(), observer.clone());
        let statement = ReplayStatement::Segment {
            job: fixture::get_job(0),
            segment_index: 1,
            start_hash: Hash([1; 32]),
            end_hash: Hash([2; 32]),
        };
        let key = Replays::encode_key(&statement.get_replay_key());
        let recreate_replay = async {
            service.sleep_blocks(10).await;
            let replay = Replay {
                rotation_offset: 1,
                requested_height: 1,
                widening_height: 1,
                attestations: Vec::new(),
            };
            let (writer, changes) = (service.node.get_writer(), [(key, Some(encode(&replay)))]);
            let state = writer.store.commit(1, &changes.into(), &Changes::new()).unwrap();
            writer.executed_state.send_replace(state);
            tokio::time::timeout(TEST_TIMEOUT, observer.0.notified()).await
        };
        tokio::select! {
            result = service.attest_statement(statement) => panic!("the task ended: {result:?}"),
            result = recreate_replay => result.expect("no attestation was submitted"),
        }
    };
    run_on_tokio(&directory.path().join("consensus"), run_test).unwrap();
}
