//! Everything that can happen next in the model.

use super::faulty_watcher::FAULTY_KEY;
use super::{ENROLLED_KEY, HonestRole, LedgerModel, ModelState, find_key_claim};
use crate::schema::{BarredKeys, EndingBatches};
use crate::tests::support::*;

#[derive(Clone, Debug, PartialEq)]
pub enum ModelAction {
    /// A transaction of this key lands in the open block.
    Submit(PublicKey, Action),
    /// The Byzantine validator attests a false statement, then f+1 honest ones this one.
    Certify(ReplayStatement),
    /// The block ends with watermarks for every lane: of the Byzantine validator, and of an honest
    /// one that was restarting and so gave no receipt.
    EndByzantineBlock,
    /// The block ends with the watermark that T3 allows an honest validator that gave a receipt.
    EndHonestBlock,
    /// The block ends with no watermark.
    EndCongestedBlock,
    /// An honest block whose budget for void claims other keys have spent (W3).
    EndBackloggedBlock,
    /// An honest block in which the batch reaches its last jobs (D8).
    EndBatch,
}

impl LedgerModel {
    pub fn create_honest_claim(&self, chain: &TestChain) -> Action {
        let deadline_height = chain.get_job().window_deadline_height.unwrap();
        match self.role {
            HonestRole::SlowWatcher => Action::ExtendWindow { job: JOB, deadline_height },
            _ => create_claim(JOB, &chain.create_trace(&self.histories[0])),
        }
    }

    /// Returns the deadline that a slow watcher has to extend. After a change it starts again.
    fn find_extensible_deadline(&self, chain: &TestChain) -> Option<Height> {
        let job = (self.role == HonestRole::SlowWatcher).then(|| chain.get_job())?;
        job.window_deadline_height.filter(|_| job.defender.is_some())
    }

    /// Appends the next claim or extension of each party.
    fn list_claims(&self, chain: &TestChain, actions: &mut Vec<ModelAction>) {
        use ModelAction::Submit;
        let may_send = self.role != HonestRole::SlowWatcher
            || self.find_extensible_deadline(chain).is_some_and(|height| height <= chain.height);
        if self.find_honest_claim(chain).is_none()
            && may_send
            && self.role != HonestRole::VerifierWithOnlyFaultyKey
        {
            actions.push(Submit(self.honest_key, self.create_honest_claim(chain)));
        }
        let traces = || self.histories.iter().map(|history| chain.create_trace(history));
        if self.conviction.is_some() && find_key_claim(chain, FAULTY_KEY).is_none() {
            actions.extend(traces().map(|trace| Submit(FAULTY_KEY, create_claim(JOB, &trace))));
        }
        if self.role == HonestRole::VerifierWithEnrolledKey {
            actions.extend(traces().map(|trace| Submit(ENROLLED_KEY, create_claim(JOB, &trace))));
        }
        let mut sybils = self.sybils.iter().copied();
        if let Some(sybil) = sybils.find(|&sybil| chain.find_claim_index(sybil).is_none()) {
            actions.extend(traces().map(|trace| Submit(sybil, create_claim(JOB, &trace))));
        }
    }

    pub fn list_actions(&self, chain: &TestChain, actions: &mut Vec<ModelAction>) {
        use ModelAction::*;
        if chain.get_job().has_ended() {
            return;
        }
        actions.extend([EndByzantineBlock, EndHonestBlock, EndCongestedBlock]);
        actions.extend(self.has_batch_end.then_some(EndBatch));
        self.list_claims(chain, actions);
        if let Some(conviction) = &self.conviction {
            if !chain.list_rows::<BarredKeys>(&()).is_empty() {
                actions.push(EndBackloggedBlock);
            } else if !chain.is_barred(WATCHER, FAULTY_KEY) {
                actions.push(Submit(SUBMITTER, conviction.clone()));
            }
        }
        for ((key, ..), task) in
            chain.list_rows::<GameTasks>(&()).into_iter().filter(|row| row.0.1 == JOB)
        {
            actions.extend(self.create_refutation(key, &task).map(|action| Submit(key, action)));
        }
        for target in chain.list_replay_targets() {
            // The first history that contains a state holds its true successor.
            let statement =
                self.histories.iter().find_map(|history| chain.create_statement(history, target));
            actions.extend(statement.map(Certify));
        }
    }

    /// A sybil may sign a false assertion at any time, which covers every way of losing a game. The
    /// honest account signs only true ones (`game_model.rs`), which the ledger must not accept.
    fn create_refutation(&self, signer: AccountId, task: &Task) -> Option<Action> {
        let Task::Play(pairing) = task else { return None };
        let mut assertion = self.histories[0].create_assertion(0);
        if signer != self.honest_key {
            assertion.end_hash = Hash([0; 32]);
        }
        let witness = self.histories[0].get_witness(0)?;
        Some(create_refutation(pairing.get_own_key(JOB), signer, assertion, witness))
    }

    fn get_account(&self, key: PublicKey) -> AccountId {
        if [self.honest_key, FAULTY_KEY, ENROLLED_KEY].contains(&key) {
            self.honest_account
        } else {
            key
        }
    }

    /// Returns whether each possible claim, in a group with an invalid one, has its own effect or none.
    /// Groups then reach no further state, so the other properties hold for them.
    pub fn are_groups_equivalent(&self, chain: &TestChain) -> bool {
        let mut actions = Vec::new();
        self.list_claims(chain, &mut actions);
        actions.into_iter().all(|action| {
            let ModelAction::Submit(key, claim @ Action::Claim { .. }) = action else {
                return true;
            };
            let trace = TraceReference::Digest(self.true_digest);
            let invalid_claim = Action::Claim { job: get_job_id(1), trace, shards: None };
            let (action, principal) =
                (create_group([&claim, &invalid_claim]), Some(self.get_account(key)));
            let body = TransactionBody { signer: key, principal, expiry: None, action };
            chain.is_group_equivalent(&Transaction { body, signature: Signature([0; 64]) })
        })
    }

    pub fn apply_action(&self, mut state: ModelState, action: ModelAction) -> Option<ModelState> {
        match action {
            ModelAction::Submit(key, action) => {
                let old_deadline = self.find_extensible_deadline(&state.chain);
                state.chain.submit_worker_action(self.get_account(key), key, action).ok()?;
                if key == self.honest_key
                    || self.find_extensible_deadline(&state.chain) != old_deadline
                {
                    state = ModelState::new(state.chain);
                }
            }
            ModelAction::Certify(statement) => {
                let mut forged = statement.clone();
                let (ReplayStatement::Segment { end_hash: hash, .. }
                | ReplayStatement::Job { trace_digest: hash, .. }) = &mut forged;
                *hash = Hash([0; 32]);
                state.chain.apply_action(get_validator(0), Action::Attest(forged));
                state.chain.certify_statement(&statement);
            }
            ModelAction::EndByzantineBlock => self.end_block(&mut state, &[0, 3], ALL_DRAINED),
            ModelAction::EndCongestedBlock => self.end_block(&mut state, &[], [false; 4]),
            ModelAction::EndHonestBlock => {
                let drained = create_bits(state.pending_lane.as_slice());
                self.end_block(&mut state, &[1], drained);
            }
            ModelAction::EndBatch => {
                state.chain.state.insert(EndingBatches::encode_key(&JOB.batch), Vec::new());
                state = self.apply_action(state, ModelAction::EndHonestBlock)?;
            }
            ModelAction::EndBackloggedBlock => {
                let key = BarredKeys::encode_key(&(WATCHER, FAULTY_KEY));
                let value = state.chain.state.remove(&key)?;
                state = self.apply_action(state, ModelAction::EndHonestBlock)?;
                state.chain.state.insert(key, value);
            }
        }
        Some(state)
    }

    fn end_block(&self, state: &mut ModelState, signers: &[usize], drained: [bool; 4]) {
        let (old_deadline, chain) = (self.find_extensible_deadline(&state.chain), &mut state.chain);
        chain.end_block_with(chain.create_watermarks(signers.iter().copied(), drained));
        if self.find_honest_claim(chain).is_some() {
            // P2 counts from the end of verification, which a hostile verifier can postpone.
            let job = chain.get_job();
            let awaits_verifier = self.role == HonestRole::WatcherBesideHostileVerifier
                && job.checked_height.or(job.verification_deadline_height)
                    >= Some(chain.height - 1);
            let is_delayed = job.first_challenge_height.is_some()
                && !awaits_verifier
                && !chain.get_job_state(JOB).is_job_replay_requested;
            state.delay_blocks = if is_delayed { state.delay_blocks + 1 } else { 0 };
            return;
        }
        let deadline = self.find_extensible_deadline(chain);
        if deadline != old_deadline {
            (state.is_claim_due, state.pending_lane) = (false, None);
        }
        // The honest key is leased the job only while the verifier has no claim.
        if find_key_claim(chain, FAULTY_KEY).is_some_and(|claim| claim.eliminated_by.is_none()) {
            (state.is_claim_due, state.is_claim_sent, state.pending_lane) = (false, false, None);
            return;
        }
        state.is_claim_sent = state.is_claim_due;
        state.is_claim_due |= match self.role {
            HonestRole::LeaseHolder | HonestRole::VerifierWithOnlyFaultyKey => false,
            HonestRole::Verifier
            | HonestRole::VerifierWithFaultyKey
            | HonestRole::VerifierWithEnrolledKey => true,
            HonestRole::SlowWatcher => deadline.is_some_and(|height| height <= chain.height),
            HonestRole::Watcher | HonestRole::WatcherBesideHostileVerifier => {
                chain.list_rows::<Claims>(&()).iter().any(|(_, claim)| {
                    claim.eliminated_by.is_none() && claim.trace_digest != self.true_digest
                })
            }
        };
        if state.is_claim_sent {
            let claim = chain.create_transaction(
                self.honest_account,
                self.honest_key,
                self.create_honest_claim(chain),
            );
            state.pending_lane =
                chain.check_transaction(&claim).ok().map(|classification| classification.lane);
        }
    }
}
