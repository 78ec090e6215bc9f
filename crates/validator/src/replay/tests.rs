use super::*;
use crate::{NodeConfig, ValidatorHooks, fixture};
use futures::FutureExt;
use gerdt_consensus::{Consensus, ConsensusConfig, runtime::run_on_tokio};
use gerdt_store::Store;
use gerdt_types::certificate::ConsensusKey;
use gerdt_types::start_state::{StateChunk, StateChunkReply};
use gerdt_types::{
    Action, Changes, Hash, Replay, ReplayStatement, ReplayTarget, SecretKey, Signature, encode,
};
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

#[test]
fn a_start_state_is_refused_until_its_turn_is_near() {
    let directory = tempfile::tempdir().unwrap();
    let run_test = async |context| {
        let hooks = Arc::new(AttestationObserver::default());
        let service = create_service(context, directory.path(), hooks);
        let (genesis, class, owner) =
            (service.node.get_genesis(), queue::Class::Urgent, fixture::RECIPIENT);
        let [_, _, transaction, _] = fixture::sign_lease_setup(genesis);
        let Action::AddJobs { jobs, .. } = transaction.body.action else { panic!() };
        let start_hash = Hash([1; 32]);
        let key = (fixture::get_job(0), ReplayTarget::Segment { segment_index: 1, start_hash });
        let assignment = ReplayAssignment {
            key,
            terms: genesis.compute_job_terms(&jobs[0]),
            owner,
            step_limit: jobs[0].step_limit,
            memory_bytes: jobs[0].memory_bytes,
            start_height: 0,
            rank: 9,
            state_rank: 3,
            follows_segment: false,
            max_state_bytes: Some(1),
        };
        let [running, mut waiting, mut later] = [1, 2, 3].map(|rank| {
            let entry =
                queue::Entry { class, owner, rank, is_large: false, id: 0, restart_count: 0 };
            service.slots.acquire_slot(entry).boxed()
        });
        let slot = running.now_or_never().unwrap();
        assert!((&mut waiting).now_or_never().is_none() && (&mut later).now_or_never().is_none());
        let request = service.inbox.open_request(key, 0, 1, (owner, class));
        let mut replay = Box::pin(service.replay_supplied_state(assignment, start_hash, request));
        let mut offer_state = || {
            assert!((&mut replay).now_or_never().is_none());
            let (supplier, signature) = (owner, Signature([0; 64]));
            let offer = StateChunk {
                replay: key,
                supplier,
                signature,
                total_bytes: 0,
                offset: 0,
                bytes: Vec::new(),
            };
            service.inbox.receive_chunk(&offer, 0).unwrap()
        };
        assert_eq!(offer_state(), StateChunkReply::Busy);
        drop(slot);
        assert_eq!(offer_state(), StateChunkReply::Continue);
    };
    run_on_tokio(&directory.path().join("consensus"), run_test).unwrap();
}
