//! The start and the end of a game (D1, D3). Its moves never reach the ledger.

use crate::job::JobEntry;
use crate::ledger::{Ledger, Plan, PlanResult, Result, require_condition};
use crate::traces::TraceHashes;
use gerdt_types::game::{Move, Pairing, Refutation, SignedMove};
use gerdt_types::tables::GameTasks;
use gerdt_types::{
    Claim, ClaimIndex, DisputeEventKind, Evidence, Game, Hash, Interval, JobId, Lane, Refusal,
    Task, TaskKey, Trace, WorkerId, hash_value,
};

impl Ledger<'_> {
    /// Starts the game of the new challenge `claim` on `trace` (D1).
    pub fn start_game(
        &mut self,
        job: &mut JobEntry,
        index: ClaimIndex,
        claim: &mut Claim,
        trace: &Trace,
        leading_digest: Hash,
    ) -> Result<()> {
        let defender = job.record.defender.expect("a leading trace has a standing claim");
        let leading_trace = self.get_trace(job.id, leading_digest)?;
        let leading_hashes = TraceHashes::new(&leading_trace);
        let segment =
            self.find_first_difference(job.id, &leading_hashes, &TraceHashes::new(trace))?;
        let start = u64::from(segment.index) * job.state.terms.stride;
        // The defender asserts its terminal state from its step count on, so the rest of the
        // segment needs no rounds.
        let end = leading_trace
            .terminal_state
            .step_count
            .clamp(start + 1, start + job.state.terms.stride);
        let game = Game { defender, interval: Interval { start, end } };
        self.record_event(job, DisputeEventKind::Challenged { claim: index, game });
        claim.game = Some(game);
        self.set_play_tasks(job.id, index, claim.worker, game, true)
    }

    /// Takes `claim` out of its game, if it is in one. The caller writes `claim`.
    pub fn leave_game(&mut self, id: JobId, index: ClaimIndex, claim: &mut Claim) -> Result<()> {
        let Some(game) = claim.game.take() else { return Ok(()) };
        self.set_play_tasks(id, index, claim.worker, game, false)
    }

    /// Writes or deletes the tasks of both players of the challenge `index`, which `worker` signed.
    pub fn set_play_tasks(
        &mut self,
        id: JobId,
        index: ClaimIndex,
        worker: WorkerId,
        Game { defender, interval }: Game,
        is_assigned: bool,
    ) -> Result<()> {
        let players = [(index, worker), (defender, self.get_claim(id, defender)?.worker)];
        for [(claim, worker), (opponent, opponent_worker)] in [players, [players[1], players[0]]] {
            let task = Task::Play(Pairing { claim, opponent, opponent_worker, interval });
            let key = (worker, id, TaskKey::Play { claim, opponent });
            self.set_row::<GameTasks>(&key, is_assigned.then_some(&task));
        }
        Ok(())
    }

    /// Eliminates the claim whose key has signed a false assertion. Anyone may show that (D3).
    pub fn plan_refutation<'t>(&self, refutation: &'t Refutation) -> PlanResult<'t> {
        let &Refutation { key, assertion, signature, ref witness } = refutation;
        // Two colluding players can agree on a state of any machine.
        self.validate_machine_version(witness.get_machine_version() as u32)?;
        let mut job = self.load_unsettled_job(key.job)?;
        require_condition(key.claim < job.record.claim_count, Refusal::UnknownTurn)?;
        let Claim { account, worker, eliminated_by, .. } = self.get_claim(key.job, key.claim)?;
        require_condition(eliminated_by.is_none(), Refusal::Duplicate)?;
        let task_key = TaskKey::Play { claim: key.claim, opponent: key.opponent };
        require_condition(
            self.has_row::<GameTasks>(&(worker, key.job, task_key))?,
            Refusal::GameEnded,
        )?;
        // A stolen key can no longer lose the account's bonds once it is revoked.
        self.validate_worker(account, worker)?;

        let end_hash = gerdt_vm::verify_step(&assertion.start_hash, witness)
            .map_err(|error| Refusal::InvalidWitness { reason: error.to_string() })?;
        let reason = "it confirms the assertion".to_owned();
        require_condition(end_hash != assertion.end_hash, Refusal::InvalidWitness { reason })?;
        let signed = SignedMove { key, content: Move::Assertion(assertion), signature };
        let chain_id = self.chain_id.get_or_init(|| self.genesis.compute_chain_id());
        let is_signed = signed.verify_signature(chain_id, &worker);
        #[cfg(test)]
        let is_signed = is_signed || signature == crate::tests::create_stub_signature(worker);
        require_condition(is_signed, Refusal::InvalidSignature)?;

        let plan = Plan::new(move |ledger| {
            let (step, is_defender_right) =
                (assertion.step, job.record.defender != Some(key.claim));
            let (pc, instruction) = (witness.get_pc().unwrap_or(0), witness.get_instruction_word());
            let event = DisputeEventKind::StepExecuted { step, pc, instruction, is_defender_right };
            ledger.record_event(&mut job, event);
            ledger.record_event(&mut job, DisputeEventKind::Refuted(refutation.clone().into()));
            ledger.eliminate_claim(&mut job, key.claim, Evidence::Step { step })?;
            #[cfg(test)]
            crate::tests::eliminate_trace_if_planted(ledger, &mut job, key.claim)?;
            ledger.save_job(job)
        });
        let conflict_key = Some(hash_value("refutation slot", &(key.job, key.claim)));
        Ok(Plan { lane: Lane::Dispute, conflict_key, ..plan })
    }
}
