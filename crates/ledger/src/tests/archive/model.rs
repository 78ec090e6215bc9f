//! Exhaustive search of the real ledger on a batch of two jobs, for A1 to A3. Each action goes to a
//! chain that seals and to one that does not.

use super::*;
use crate::tests::model::{SearchModel, assert_model_holds, find_counterexample};
use stateright::{Model, Property};

const PROPERTY: &str = "equivalence";
/// The blocks of one step of time. Two outlast every window and retention of the model.
const STEP_BLOCKS: u64 = 8;
const MAX_STEP_COUNT: u64 = 4;

struct SealingModel {
    initial_chain: TestChain,
    transactions: Vec<(AccountId, Action)>,
    fault: Option<Fault>,
}

#[derive(Clone, Debug, PartialEq)]
enum SealingAction {
    /// By index in [`SealingModel::transactions`].
    Submit(usize),
    AcknowledgeShards,
    AdvanceTime,
}

/// The chain that seals, and the one that does not.
#[derive(Clone)]
struct ChainPair([TestChain; 2]);

impl ChainPair {
    fn get_identity(&self) -> [(Height, State); 2] {
        self.0.each_ref().map(|chain| (chain.height, chain.merge_archive()))
    }
}

impl std::hash::Hash for ChainPair {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.get_identity().hash(hasher);
    }
}

impl PartialEq for ChainPair {
    fn eq(&self, other: &Self) -> bool {
        self.get_identity() == other.get_identity()
    }
}

impl std::fmt::Debug for ChainPair {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (self.0[0].height, self.0[0].list_rows::<Jobs>(&())).fmt(formatter)
    }
}

impl SealingModel {
    fn new(fault: Option<Fault>) -> Self {
        let (mut genesis, elf) = (create_genesis(0), create_result_program(20));
        let parameters = &mut genesis.parameters;
        (parameters.base_window_blocks, parameters.base_lease_blocks) = (1, 100);
        (parameters.retention_blocks, parameters.result_retention_blocks) = (2, 7);
        let jobs = [0, 1].map(|index| create_job_spec(index, hash_program(&elf), 1000));
        let mut chain = TestChain::new(genesis);
        chain.apply_action(SUBMITTER, create_upload(&elf));
        chain.apply_action(EXECUTOR, create_registration(Role::Executor, 2, 2));
        chain.apply_action(SUBMITTER, Action::CreateBatch(create_batch_spec("night", &jobs, &[])));
        let create_addition = |first_index, job: &JobSpec| {
            (SUBMITTER, Action::AddJobs { batch: 0, first_index, jobs: vec![job.clone()] })
        };
        chain.apply_action(SUBMITTER, create_addition(0, &jobs[0]).1);
        chain.advance_blocks(1);
        chain.is_audited = false;
        let trace = chain.create_trace(&History::execute_job(&elf, &jobs[0]));
        let transactions = vec![
            // A repeated job, a repeated name, and the job that completes the batch.
            create_addition(0, &jobs[0]),
            create_addition(1, &jobs[0]),
            create_addition(1, &jobs[1]),
            (SUBMITTER, Action::CancelBatch { batch: 0 }),
            (SUBMITTER, Action::AbortJobs { batch: 0, first_index: 0, job_count: 1 }),
            (EXECUTOR, create_shard_claim(JOB, &trace, 4, 1)),
        ];
        Self { initial_chain: chain, transactions, fault }
    }
}

impl SearchModel for SealingModel {}

impl Model for SealingModel {
    type State = ChainPair;
    type Action = SealingAction;

    fn init_states(&self) -> Vec<ChainPair> {
        vec![ChainPair([(); 2].map(|()| self.initial_chain.clone()))]
    }

    fn actions(&self, ChainPair([chain, _]): &ChainPair, actions: &mut Vec<SealingAction>) {
        actions.extend((0..self.transactions.len()).map(SealingAction::Submit));
        let groups = chain.list_rows::<AcknowledgementGroups>(&());
        if groups.iter().any(|(_, group)| group.pending_bits != 0) {
            actions.push(SealingAction::AcknowledgeShards);
        }
        if chain.height < self.initial_chain.height + MAX_STEP_COUNT * STEP_BLOCKS {
            actions.push(SealingAction::AdvanceTime);
        }
    }

    fn next_state(&self, state: &ChainPair, action: SealingAction) -> Option<ChainPair> {
        let mut state = state.clone();
        for (chain, fault) in state.0.iter_mut().zip([self.fault, Some(Fault::SealingNeverStarts)])
        {
            PLANTED_FAULT.set(fault);
            match action {
                SealingAction::Submit(index) => {
                    // The fee of an abort that finds no job would make each repetition a new state.
                    let (account, action) = self.transactions[index].clone();
                    let is_repeated = matches!(action, Action::AbortJobs { .. })
                        && (chain.get_job().has_ended() || chain.get_job().claim_count > 0);
                    if !is_repeated {
                        _ = chain.submit_action(account, action);
                    }
                }
                SealingAction::AcknowledgeShards => {
                    let action = Action::AcknowledgeShards { generation: 0, groups: vec![(0, 1)] };
                    (0..3).for_each(|index| {
                        _ = chain.submit_action(get_validator(index), action.clone())
                    })
                }
                SealingAction::AdvanceTime => chain.advance_blocks(STEP_BLOCKS),
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROPERTY, |_, ChainPair([sealed, unsealed])| {
                sealed.merge_archive() == unsealed.merge_archive()
            }),
            Property::always("money", |_, ChainPair([chain, _])| {
                crate::audit_supply(&chain.genesis, &chain.state).is_ok()
            }),
            Property::sometimes("archived settlement", |_, ChainPair([chain, _])| {
                let job = chain.archived_rows.get_row::<Jobs>(&JOB).unwrap();
                job.is_some_and(|job| job.settlement.is_some())
            }),
        ]
    }
}

#[test]
fn sealing_changes_no_row_in_any_order_of_events() {
    assert_model_holds(SealingModel::new(None));
}

#[test]
fn the_search_finds_a_job_that_is_sealed_before_its_batch_is_complete() {
    find_counterexample(SealingModel::new(Some(Fault::SealingIgnoresSubmission)), PROPERTY);
}
