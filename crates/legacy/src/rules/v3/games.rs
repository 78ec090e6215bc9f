//! The games of protocol version 3, in which every move is a transaction.

use crate::rules::games::create_witness_refusal;
use crate::rules::job::JobEntry;
use crate::rules::ledger::{Ledger, Plan, PlanError, PlanResult, Result, require_condition};
use crate::rules::schema::{Challenges, Games};
use crate::types::tables::{AccountClaims, Claims, Table, Tasks};
use crate::types::{
    AccountId, Claim, DisputeEventKind, Evidence, Game, Hash, JobId, Lane, Refusal, StateRead,
    TableRead, Task, TaskKey, WorkerId, hash_dissection, hash_value, validate_range,
};
use crate::vm::Witness;
use borsh::{BorshDeserialize, BorshSerialize};

/// What the defender asserts about one interval. All challengers in the interval share it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct GameState {
    defender_worker: WorkerId,
    start_hash: Hash,
    end_hash: Hash,
    challenger_count: u32,
    stage: GameStage,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
enum GameStage {
    /// The interval awaits its dissection, or its witness if it has one step.
    Open,
    Dissected(Vec<Hash>),
    /// A witness has shown that the defender's `end_hash` is right.
    Proven,
}

impl GameState {
    fn is_proven(&self) -> bool {
        self.stage == GameStage::Proven
    }
}

fn create_move_plan<'t>(
    turn: &impl BorshSerialize,
    effect: impl FnOnce(&mut Ledger) -> Result<()> + 't,
) -> PlanResult<'t> {
    Ok(Plan {
        lane: Lane::Dispute,
        conflict_key: Some(hash_value("turn", turn)),
        ..Plan::new(effect)
    })
}

impl Ledger<'_> {
    /// Turns each game in progress into one that its players finish through relays, from the interval
    /// that it has reached. A game whose step is proven already is proven again.
    pub fn migrate_version_3_games(&mut self) -> Result<()> {
        for ((id, index), _) in self.state.scan_rows::<Challenges>(&(), usize::MAX)? {
            let claim = self.get_claim(id, index)?;
            let Some(game) = claim.game else { continue };
            for worker in [claim.worker, self.get_claim(id, game.defender)?.worker] {
                self.delete_row::<Tasks>(&(worker, id, TaskKey::Move(game)));
            }
            self.set_play_tasks(id, index, claim.worker, game, true)?;
        }
        let rows = self.state.scan_bytes(&Games::get_prefix_range(&()), usize::MAX)?;
        self.delete_rows(rows);
        Ok(())
    }

    /// Passes the result of the defender's latest move on to the challenge `claim`. Returns the
    /// evidence if that move eliminates it.
    pub fn review_version_3_game(
        &mut self,
        job: &JobEntry,
        claim: &Claim,
    ) -> Result<Option<Evidence>> {
        let Some(game) = claim.game else { return Ok(None) };
        let state = self.get_existing_row::<Games>(&(job.id, game))?;
        if state.is_proven() {
            return Ok(Some(Evidence::Step { step: game.interval.start }));
        }
        if job.record.defender == Some(game.defender) {
            self.assign_challenger_turn(job.id, claim.worker, game, state)?;
        }
        Ok(None)
    }

    /// Moves `claim` into `game`, for whose ends the defender asserts the given hashes.
    pub fn join_version_3_game(
        &mut self,
        job: &mut JobEntry,
        claim: &mut Claim,
        game: Game,
        [start_hash, end_hash]: [Hash; 2],
    ) -> Result<()> {
        let id = job.id;
        let mut state = match self.get_row::<Games>(&(id, game))? {
            Some(state) => state,
            None => GameState {
                defender_worker: self.get_claim(id, game.defender)?.worker,
                start_hash,
                end_hash,
                challenger_count: 0,
                stage: GameStage::Open,
            },
        };
        state.challenger_count += 1;
        claim.game = Some(game);
        if state.is_proven() {
            self.request_review(job);
        }
        if state.challenger_count == 1 && state.stage == GameStage::Open {
            let is_step = game.interval.get_step_count() == 1;
            let task = if is_step { Task::Prove { game } } else { Task::Dissect { game } };
            self.put_row::<Tasks>(&(state.defender_worker, id, TaskKey::Move(game)), &task);
        }
        self.put_row::<Games>(&(id, game), &state);
        self.assign_challenger_turn(id, claim.worker, game, state)
    }

    /// Takes `claim` out of its game, if it is in one. The caller writes `claim`.
    pub fn leave_version_3_game(&mut self, id: JobId, claim: &mut Claim) -> Result<()> {
        let Some(game) = claim.game.take() else { return Ok(()) };
        let mut state = self.get_existing_row::<Games>(&(id, game))?;
        state.challenger_count -= 1;
        if state.challenger_count == 0 && state.stage == GameStage::Open {
            self.delete_row::<Tasks>(&(state.defender_worker, id, TaskKey::Move(game)));
        }
        self.delete_row::<Tasks>(&(claim.worker, id, TaskKey::Move(game)));
        self.put_row::<Games>(&(id, game), &state);
        Ok(())
    }

    /// Gives the challenger `worker` the task that `game` has for it, if any.
    fn assign_challenger_turn(
        &mut self,
        id: JobId,
        worker: WorkerId,
        game: Game,
        state: GameState,
    ) -> Result<()> {
        let task = match state.stage {
            GameStage::Open if game.interval.get_step_count() == 1 => Task::Prove { game },
            GameStage::Dissected(interior_hashes) => Task::Select { game, interior_hashes },
            GameStage::Open | GameStage::Proven => return Ok(()),
        };
        self.ensure_row::<Tasks>(&(worker, id, TaskKey::Move(game)), &task)
    }

    /// Loads a game whose defender still stands. Games never restart against the next one (D1).
    fn load_game(&self, id: JobId, game: Game) -> Result<(JobEntry, GameState), PlanError> {
        require_condition(self.protocol_version < 4, Refusal::GameEnded)?;
        let job = self.load_unsettled_job(id)?;
        let state = self.get_row::<Games>(&(id, game))?.ok_or(Refusal::UnknownTurn)?;
        require_condition(job.record.defender == Some(game.defender), Refusal::GameEnded)?;
        Ok((job, state))
    }

    /// Ends the defender's turn. The review passes the result on to the challengers.
    fn advance_game(&mut self, job: &mut JobEntry, game: Game, state: GameState, stage: GameStage) {
        self.delete_row::<Tasks>(&(state.defender_worker, job.id, TaskKey::Move(game)));
        self.put_row::<Games>(&(job.id, game), &GameState { stage, ..state });
        self.request_review(job);
    }

    pub fn plan_dissection<'t>(
        &self,
        account: AccountId,
        id: JobId,
        game: Game,
        interior_hashes: &'t [Hash],
    ) -> PlanResult<'t> {
        let (mut job, state) = self.load_game(id, game)?;
        let owner = self.get_claim(id, game.defender)?.account;
        require_condition(account == owner, Refusal::NotOwner { owner })?;
        require_condition(state.stage == GameStage::Open, Refusal::Duplicate)?;
        require_condition(state.challenger_count > 0, Refusal::UnknownTurn)?;
        let step_count = game.interval.get_step_count();
        validate_range("the interval's step count", step_count, 2..=u64::MAX)?;
        let expected = step_count.min(self.rules.dissection_arity.into()) - 1;
        validate_range(
            "the number of interior hashes",
            interior_hashes.len() as u64,
            expected..=expected,
        )?;
        create_move_plan(&(id, game), move |ledger| {
            ledger.advance_game(
                &mut job,
                game,
                state,
                GameStage::Dissected(interior_hashes.to_vec()),
            );
            ledger.save_job(job)
        })
    }

    pub fn plan_selection(
        &self,
        account: AccountId,
        id: JobId,
        game: Game,
        dissection_hash: Hash,
        part_index: u32,
    ) -> PlanResult<'static> {
        let (mut job, state) = self.load_game(id, game)?;
        let index = self.get_row::<AccountClaims>(&(id, account))?.ok_or(Refusal::UnknownTurn)?;
        let mut claim = self.get_claim(id, index)?;
        let current = claim.game.ok_or(Refusal::GameEnded)?;
        let is_answered = current.interval.get_step_count() < game.interval.get_step_count();
        require_condition(!is_answered, Refusal::Duplicate)?;
        require_condition(current == game, Refusal::UnknownTurn)?;
        let GameStage::Dissected(interior_hashes) = state.stage else { Err(Refusal::UnknownTurn)? };
        let expected = hash_dissection(&interior_hashes);
        let refusal = Refusal::WrongDissection { expected, actual: dissection_hash };
        require_condition(dissection_hash == expected, refusal)?;
        validate_range("part_index", part_index.into(), 0..=interior_hashes.len() as u64)?;

        create_move_plan(&(id, game, index), move |ledger| {
            let part_index = part_index as usize;
            let interval = game.interval.split_parts(ledger.rules.dissection_arity)[part_index];
            let part = Game { interval, ..game };
            let hashes = [&[state.start_hash], &interior_hashes[..], &[state.end_hash]].concat();
            ledger.leave_version_3_game(id, &mut claim)?;
            ledger.join_version_3_game(
                &mut job,
                &mut claim,
                part,
                [hashes[part_index], hashes[part_index + 1]],
            )?;
            ledger.put_row::<Claims>(&(id, index), &claim);
            ledger.record_event(&mut job, DisputeEventKind::Selected { claim: index, interval });
            ledger.save_job(job)
        })
    }

    pub fn plan_proof<'t>(&self, id: JobId, game: Game, witness: &'t Witness) -> PlanResult<'t> {
        let (mut job, state) = self.load_game(id, game)?;
        validate_range("the interval's step count", game.interval.get_step_count(), 1..=1)?;
        require_condition(state.stage == GameStage::Open, Refusal::Duplicate)?;
        let post_state =
            crate::vm::verify_step(&state.start_hash, witness).map_err(create_witness_refusal)?;

        create_move_plan(&(id, game), move |ledger| {
            let (step, is_defender_right) = (game.interval.start, post_state == state.end_hash);
            let (pc, instruction) = (witness.get_pc().unwrap_or(0), witness.get_instruction_word());
            let event = DisputeEventKind::StepExecuted { step, pc, instruction, is_defender_right };
            ledger.record_event(&mut job, event);
            if is_defender_right {
                ledger.advance_game(&mut job, game, state, GameStage::Proven);
            } else {
                ledger.eliminate_claim(&mut job, game.defender, Evidence::Step { step })?;
            }
            ledger.save_job(job)
        })
    }
}
