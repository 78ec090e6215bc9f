//! Claimants and replaying validators.

use super::*;
use gerdt_types::game::{Move, MoveKey, Refutation, StepAssertion};
use gerdt_vm::Witness;

/// An account that plays correctly on its own history, which may be forged.
#[derive(Clone)]
pub struct Player {
    pub account: AccountId,
    pub history: History,
}

/// Returns a refutation of `assertion`, as signed by `signer`.
pub fn create_refutation(
    key: MoveKey,
    signer: WorkerId,
    assertion: StepAssertion,
    witness: &Witness,
) -> Action {
    let signature = crate::tests::create_stub_signature(signer);
    Action::Refute(Refutation { key, assertion, signature, witness: witness.clone() }.into())
}

impl History {
    fn create_move(&self, interval: Interval, arity: u32) -> Move {
        let steps = interval.get_interior_steps(arity);
        if steps.is_empty() {
            return Move::Assertion(self.create_assertion(interval.start));
        }
        let interior_hashes = steps.into_iter().map(|step| self.get_hash(step)).collect();
        Move::Dissection { interval, interior_hashes }
    }

    pub fn create_assertion(&self, step: u64) -> StepAssertion {
        StepAssertion { step, start_hash: self.get_hash(step), end_hash: self.get_hash(step + 1) }
    }

    /// Plays `task` against `opponent`. Returns the witness against the opponent's assertion, if this
    /// history has one. The ledger refuses it if that assertion is true.
    pub fn play_game(
        &self,
        job: JobId,
        task: &Task,
        opponent: &Self,
        arity: u32,
    ) -> Option<Action> {
        let &Task::Play(pairing) = task else { return None };
        let mut interval = pairing.interval;
        while interval.get_step_count() > 1 {
            let reply = opponent.create_move(interval, arity);
            interval = self.create_move(interval, arity).find_next_interval(&reply, arity)?;
        }
        let (key, assertion) =
            (pairing.get_opponent_key(job), opponent.create_assertion(interval.start));
        Some(create_refutation(
            key,
            pairing.opponent_worker,
            assertion,
            self.get_witness(interval.start)?,
        ))
    }

    /// Returns what a replay of this history yields, unless the start state is not in it.
    pub fn replay_target(
        &self,
        job: JobId,
        target: ReplayTarget,
        stride: u64,
    ) -> Option<ReplayStatement> {
        let ReplayTarget::Segment { segment_index, start_hash } = target else {
            let trace = self.to_trace(stride);
            let trace_digest = trace.compute_digest();
            return Some(ReplayStatement::Job {
                job,
                trace_digest,
                terminal_state: trace.terminal_state.into(),
            });
        };
        let start = u64::from(segment_index) * stride;
        let end_hash = self.get_hash(start + stride);
        (self.get_hash(start) == start_hash).then_some(ReplayStatement::Segment {
            job,
            segment_index,
            start_hash,
            end_hash,
        })
    }
}

impl TestChain {
    pub fn create_trace(&self, history: &History) -> Trace {
        history.to_trace(self.genesis.parameters.min_stride_steps)
    }

    /// Claims `history` on [`JOB`].
    #[track_caller]
    pub fn claim_history(&mut self, account: AccountId, history: &History) -> Player {
        self.apply_action(account, create_claim(JOB, &self.create_trace(history)));
        Player { account, history: history.clone() }
    }

    /// Plays every game between two of `players`, and returns the valid refutations with their senders.
    pub fn plan_refutations(&mut self, players: &[Player]) -> Vec<(AccountId, Action)> {
        let (arity, mut refutations) = (self.genesis.parameters.dissection_arity, Vec::new());
        for Player { account, history } in players {
            for ((_, job, _), task) in self.list_rows::<GameTasks>(account) {
                let Task::Play(pairing) = &task else { continue };
                let opponent =
                    players.iter().find(|other| other.account == pairing.opponent_worker);
                let action =
                    opponent.and_then(|other| history.play_game(job, &task, &other.history, arity));
                refutations.extend(action.map(|action| (*account, action)));
            }
        }
        refutations.retain(|(account, action)| {
            let transaction = self.create_transaction(*account, *account, action.clone());
            !matches!(self.check_transaction(&transaction), Err(Refusal::InvalidWitness { .. }))
        });
        refutations
    }

    /// Ends a block with every transaction that the games of `players` yield. Returns their number.
    pub fn play_round(&mut self, players: &[Player]) -> usize {
        let actions = self.plan_refutations(players);

        let mut transactions = Vec::new();
        for (account, action) in actions {
            let transaction = self.create_transaction(account, account, action);
            let classification = self.check_transaction(&transaction).unwrap();
            assert_eq!(
                (classification.lane, classification.reserved_funds),
                (Lane::Dispute, Amount::ZERO)
            );
            transactions.push(transaction);
        }
        let move_count = transactions.len();
        self.end_block(self.get_proposer(), ALL_DRAINED, transactions);
        move_count
    }

    /// Plays until no player has a move.
    pub fn play_games(&mut self, players: &[Player]) {
        while self.play_round(players) > 0 {}
    }

    /// Has the last f+1 validators attest `statement`.
    pub fn certify_statement(&mut self, statement: &ReplayStatement) {
        let validators = &self.genesis.validators;
        for index in (0..validators.0.len()).rev().take(validators.get_max_faulty_count() + 1) {
            self.apply_action(get_validator(index), Action::Attest(statement.clone()));
        }
    }

    pub fn create_statement(
        &self,
        history: &History,
        target: ReplayTarget,
    ) -> Option<ReplayStatement> {
        history.replay_target(JOB, target, self.genesis.parameters.min_stride_steps)
    }

    /// Certifies each pending replay of [`JOB`] that starts from a state of `history`.
    pub fn serve_replays(&mut self, history: &History) {
        for target in self.list_replay_targets() {
            if let Some(statement) = self.create_statement(history, target) {
                self.certify_statement(&statement);
            }
        }
    }

    /// Waits until [`JOB`] is settled, and asserts that `truth` is final.
    #[track_caller]
    pub fn assert_settles_to(&mut self, truth: &History) -> Settlement {
        let settlement = self.wait_for_settlement();
        let trace = self.create_trace(truth);
        assert_eq!(settlement.trace_digest, trace.compute_digest());
        assert_eq!(settlement.outcome, trace.terminal_state.get_outcome().unwrap());
        settlement
    }
}
