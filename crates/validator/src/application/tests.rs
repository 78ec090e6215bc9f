use super::*;
use crate::{NodeConfig, fixture::*, mempool::Origin, speculation::BlockApplier};
use gerdt_consensus::runtime::run_on_tokio;
use gerdt_consensus::{Consensus, ConsensusConfig, DEFAULT_RETAINED_BLOCK_COUNT};
use gerdt_legacy::types as old;
use gerdt_store::{MemoryDisk, Store, StoreConfig};
use gerdt_types::{certificate::ConsensusKey, *};

/// Creates the application of a validator whose consensus does not run.
fn create_application<E: Runtime>(context: &E) -> LedgerApplication<E> {
    create_versioned_application(context, PROTOCOL_VERSION)
}

fn create_versioned_application<E: Runtime>(
    context: &E,
    protocol_version: u32,
) -> LedgerApplication<E> {
    let mut genesis = Genesis { protocol_version, ..create_genesis(&[[1, 2]]) };
    genesis.parameters.watch_cores *= u64::from(protocol_version >= 4);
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

/// The leader is still applying the block at `blocked_height`, and has executed none.
#[test]
#[expect(clippy::await_holding_lock)]
fn a_leader_sheds_load_only_if_neither_it_nor_a_quorum_has_a_recent_state() {
    for (blocked_height, committed_height, expected_height, is_served) in
        [(3, 0, 2, true), (2, 0, 1, false), (1, 2, 2, true), (1, 1, 1, false)]
    {
        let directory = tempfile::tempdir().unwrap();
        run_on_tokio(directory.path(), async |context| {
            let application = create_application(&context);
            let (node, applier) = (&application.node, &application.node.get_writer().applier);
            let mut blocks = vec![Arc::new(Block::create_genesis(node.get_chain_id()))];
            let mut state = node.get_executed_state();
            let other = BlockApplier::new(node.get_genesis().clone());
            let mut commitments = vec![blocks[0].header.state];
            for height in 1..=4 {
                let commitment = commitments[if height == 4 { committed_height } else { 0 }];
                let block = create_child(&blocks[height - 1], commitment, Vec::new());
                let owner = if height < blocked_height { applier } else { &other };
                state = owner.apply_block(&state, &block).unwrap().commit.get_state().clone();
                commitments.push(StateCommitment { height: height as u64, root: state.get_root() });
                blocks.push(block);
            }
            let transfer = sign_transfer(node.get_genesis(), 0, 0, Amount(1));
            node.get_mempool().admit_transactions(vec![transfer.clone()], Origin::Peer).unwrap();

            let cell = applier.get_cell(&blocks[blocked_height]);
            let _guard = cell.lock();
            let payload = application.propose(blocks[1..].to_vec()).await.unwrap();
            assert_eq!(payload.state, commitments[expected_height]);
            assert_eq!(payload.transactions.contains(&transfer), is_served);
        })
        .unwrap();
    }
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

/// Returns a child of `parent` as consensus decodes it, with transactions of the frozen types.
fn create_old_child(node: &Node, parent: &Block, actions: &[old::Action]) -> Arc<Block> {
    let (chain_id, key) = (old::Hash(node.get_chain_id().0), old::SecretKey::from_seed([9; 32]));
    let sign_action =
        |action: &old::Action| old::Transaction::sign(&chain_id, &key, None, None, action.clone());
    let transactions = Vec::from_iter(actions.iter().map(sign_action));
    let mut header = create_child(parent, parent.header.state, Vec::new()).header.clone();
    header.transactions_hash = Hash(old::compute_transactions_hash(&transactions).0);
    Block::decode_verified(&encode(&(header, transactions))).unwrap().into()
}

#[test]
fn an_old_block_gets_a_vote_only_if_its_release_would_vote_and_only_before_the_activation() {
    let directory = tempfile::tempdir().unwrap();
    run_on_tokio(directory.path(), async |context| {
        let application = create_versioned_application(&context, 3);
        let (node, first) =
            (&application.node, Arc::new(Block::create_genesis(application.node.get_chain_id())));
        let activate = |version| old::Action::ActivateProtocol { version };
        let retired = old::Action::AcknowledgeShards { groups: vec![(0, 1)] };
        let abort = old::Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 };
        for (parent_actions, actions, expected) in [
            (vec![], vec![retired.clone()], true),
            (vec![], vec![abort.clone()], false),
            (vec![activate(4), retired.clone()], vec![abort.clone()], true),
            (vec![], vec![activate(LIVE_ROW_VERSION)], false),
            (vec![], vec![activate(LIVE_ROW_VERSION), retired.clone()], false),
            (vec![activate(LIVE_ROW_VERSION)], vec![retired.clone()], false),
            (vec![], vec![activate(PROTOCOL_VERSION)], true),
            (vec![], vec![activate(PROTOCOL_VERSION), retired.clone()], false),
            (vec![], vec![activate(PROTOCOL_VERSION + 1), retired.clone()], false),
            (vec![activate(PROTOCOL_VERSION)], vec![retired.clone()], false),
        ] {
            let parent = create_old_child(node, &first, &parent_actions);
            let block = create_old_child(node, &parent, &actions);
            assert_eq!(application.verify(block, vec![parent]).await, expected, "{actions:?}");
        }

        let mut forged = Block::clone(&create_old_child(node, &first, &[retired]));
        *forged.undecoded_transactions.as_mut().unwrap().last_mut().unwrap() ^= 1;
        assert!(!application.verify(forged.into(), vec![first]).await, "its signature is invalid");
    })
    .unwrap();
}

#[test]
fn before_the_migration_has_ended_a_proposal_has_no_drained_bit_and_at_most_the_activation() {
    let directory = tempfile::tempdir().unwrap();
    run_on_tokio(directory.path(), async |context| {
        let application = create_versioned_application(&context, 3);
        let parent = Arc::new(Block::create_genesis(application.node.get_chain_id()));
        let mut activation_count = 0;
        for _ in 0..64 {
            let payload = application.propose(vec![parent.clone()]).await.unwrap();
            let block = create_child(&parent, payload.state, payload.transactions);
            let is_activation =
                gerdt_migration::find_migration_version(&block) == Some(PROTOCOL_VERSION);
            assert!(
                payload.drained == [false; 4] && (is_activation || block.transactions.is_empty())
            );
            activation_count += usize::from(is_activation);
        }
        assert_eq!(activation_count, 3);
    })
    .unwrap();
}

#[test]
fn a_witness_of_machine_5_gets_a_vote_only_after_the_activation() {
    use gerdt_types::game::{MoveKey, Refutation, StepAssertion};
    use gerdt_vm::{Machine, MachineConfig, MachineVersion, Program, assembler};
    let directory = tempfile::tempdir().unwrap();
    run_on_tokio(directory.path(), async |context| {
        let application = create_versioned_application(&context, 6);
        let (chain_id, key) =
            (application.node.get_chain_id(), application.node.get_operator_key());
        let create_block = |parent: &Block, action: Option<Action>| {
            let transaction =
                action.map(|action| Transaction::sign(chain_id, key, None, None, action));
            create_child(parent, parent.header.state, Vec::from_iter(transaction))
        };
        let activation = Action::ActivateProtocol { version: 7 };
        for (parent_action, version, expected) in [
            (None, MachineVersion::V4, true),
            (None, MachineVersion::V5, false),
            (Some(activation), MachineVersion::V5, true),
        ] {
            let elf = assembler::build_extended_elf(&[assembler::ebreak()], &[]);
            let program = Program::load_for_version(&elf, version).unwrap().into();
            let config = MachineConfig { step_limit: 9, memory_bytes: 4096, ..Default::default() };
            let refutation = Refutation {
                key: MoveKey { job: JobId { batch: 0, index: 0 }, claim: 0, opponent: 1 },
                assertion: StepAssertion { step: 0, start_hash: *chain_id, end_hash: *chain_id },
                signature: Signature([0; 64]),
                witness: Machine::new(program, &config, None).unwrap().create_witness(),
            };
            let parent = create_block(&Block::create_genesis(chain_id), parent_action);
            let block = create_block(&parent, Some(Action::Refute(refutation.into())));
            assert_eq!(application.verify(block, vec![parent]).await, expected, "{version:?}");
        }
    })
    .unwrap();
}
