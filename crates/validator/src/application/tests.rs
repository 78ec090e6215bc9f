use super::*;
use crate::{NodeConfig, fixture::*};
use gerdt_consensus::runtime::run_on_tokio;
use gerdt_consensus::{Consensus, ConsensusConfig, DEFAULT_RETAINED_BLOCK_COUNT};
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::{certificate::ConsensusKey, *};

/// Creates the application of a validator whose consensus does not run.
fn create_application<E: Runtime>(context: &E) -> LedgerApplication<E> {
    let genesis = create_genesis(&[[1, 2]]);
    let consensus = ConsensusConfig {
        genesis: genesis.into(),
        operator_key: SecretKey::from_seed(get_validator_seed(0)),
        consensus_key: ConsensusKey::from_seed(get_validator_seed(0)),
        listen_address: ([127, 0, 0, 1], 0).into(),
        validator_changes: Vec::new(),
    };
    let handle =
        Consensus::new(context.child("consensus"), consensus.clone()).unwrap().get_handle();
    let config = NodeConfig {
        consensus,
        store: Store::open_on_disk(MemoryDisk::default(), StoreConfig::default()).unwrap().into(),
        archive_disk: Arc::new(MemoryDisk::default()),
        thread_count: NonZeroUsize::MIN,
        retained_block_count: DEFAULT_RETAINED_BLOCK_COUNT,
        hooks: None,
    };
    let node = Node::new(config, handle, tokio::sync::mpsc::channel(1).0).unwrap();
    LedgerApplication::new(context.child("application"), node, NonZeroUsize::MIN)
}

fn create_child(
    parent: &Block,
    state: StateCommitment,
    transactions: Vec<Transaction>,
) -> Arc<Block> {
    let header = Header {
        height: parent.header.height + 1,
        parent: parent.header.compute_hash(),
        state,
        transactions_hash: compute_transactions_hash(&transactions),
        ..parent.header.clone()
    };
    Arc::new(Block::new(header, transactions))
}

/// A notarized parent may become final only through its child, so waiting for it would halt the chain.
#[test]
fn a_child_is_judged_on_the_state_of_a_parent_that_is_not_final() {
    let directory = tempfile::tempdir().unwrap();
    let run_scenario = async |application: LedgerApplication<_>| {
        let node = &application.node;
        let transfer = sign_transfer(node.get_genesis(), 0, 0, Amount(1));
        let genesis_block = Block::create_genesis(node.get_chain_id());
        let parent = create_child(&genesis_block, genesis_block.header.state, vec![transfer]);
        let ancestors = vec![parent.clone()];

        let state = application.compute_commitment(1, ancestors.clone()).await;
        let stale_state = StateCommitment { root: node.get_executed_state().get_root(), ..state };
        for (state, expected) in [(state, true), (stale_state, false)] {
            let child = create_child(&parent, state, Vec::new());
            assert_eq!(application.verify(child, ancestors.clone()).await, expected);
        }
        assert_eq!(application.get_approved_validators(1, ancestors).await, None);
        assert_eq!(application.get_executed_height(), 0);

        application.finalize(parent, None).await.unwrap();
        assert_eq!(node.get_executed_state().get_root(), state.root);
    };
    run_on_tokio(directory.path(), async |context| {
        let scenario = run_scenario(create_application(&context));
        tokio::time::timeout(Duration::from_secs(120), scenario).await.unwrap();
    })
    .unwrap();
}

#[test]
fn a_block_beyond_the_cost_limit_gets_no_vote() {
    for (upload_count, chunk_count, expected) in
        [(8, 33, true), (1000, 33, false), (1000, u32::MAX, false)]
    {
        let directory = tempfile::tempdir().unwrap();
        run_on_tokio(directory.path(), async |context| {
            let application = create_application(&context);
            let uploads = (0..upload_count).map(|salt| {
                let (program, bytes) = (hash_value("program", &salt), vec![0]);
                let chunk_index = chunk_count - 1;
                let action = Action::UploadProgram { program, chunk_index, chunk_count, bytes };
                sign_action(application.node.get_genesis(), ACCOUNT_COUNT, salt, action)
            });
            let parent = Arc::new(Block::create_genesis(application.node.get_chain_id()));
            let block = create_child(&parent, parent.header.state, uploads.collect());
            assert_eq!(application.verify(block, vec![parent]).await, expected);
        })
        .unwrap();
    }
}
