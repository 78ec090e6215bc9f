//! Turns that the home validator reports before a certified state holds them.
//!
//! A hint is the only unproven input of a worker, and it can cause nothing but a move. That is safe:
//! a move names its game, a selection also the dissection that it answers, and the ledger refuses
//! one whose turn does not exist (D2). If the turn does come, the move is the right one.
//!
//! A false hint costs computation. So a hint counts only if it is one or two rounds after a
//! recent verified turn, and each of those admits [`HINTS_PER_TURN`] hints on its shorter parts.

use std::{collections::BTreeMap, sync::Arc};

use gerdt_types::{Game, Height, Interval, JobId, JobSpec, Task, TaskKey, api::TurnHints};

use crate::view::TaskId;

/// How long after a verified turn has ended the game's next one is expected.
const OPPONENT_TIMEOUT_BLOCKS: u64 = 32;
/// A Byzantine home can cause this many needless moves per real one.
const HINTS_PER_TURN: u32 = 2;
/// Bounds the search for the verified turn that encloses a hint.
const MAX_CANDIDATE_COUNT: usize = 64;

/// A turn that a verified state has shown.
struct VerifiedTurn {
    /// The height of the latest such state.
    height: Height,
    remaining_hint_count: u32,
}

/// The accepted hints, and the verified turns that admit further ones.
pub(crate) struct Hints {
    arity: u32,
    verified_turns: BTreeMap<(JobId, Game), VerifiedTurn>,
    /// The specs of the jobs of `verified_turns`, which the view drops between two turns.
    specs: BTreeMap<JobId, Arc<JobSpec>>,
    /// Each hint with the height from which a verified state decides it.
    tasks: BTreeMap<TaskId, (Height, Task)>,
    /// The height up to which the turns are known, from either source.
    pub height: Height,
    pub is_polling: bool,
}

impl Hints {
    pub fn new(arity: u32) -> Self {
        let (verified_turns, specs, tasks) = Default::default();
        Self { arity, verified_turns, specs, tasks, height: 0, is_polling: false }
    }

    pub fn needs_poll(&self) -> bool {
        !self.is_polling && !self.verified_turns.is_empty()
    }

    pub fn get_spec(&self, job: JobId) -> Option<(JobId, Arc<JobSpec>)> {
        Some((job, self.specs.get(&job)?.clone()))
    }

    /// Takes note of `rows`, the verified tasks at `height`, and adds the hints above that height.
    pub fn extend_rows(
        &mut self,
        height: Height,
        rows: &mut BTreeMap<TaskId, Task>,
        specs: &BTreeMap<JobId, Arc<JobSpec>>,
    ) {
        self.height = self.height.max(height);
        for &(job, key) in rows.keys() {
            let TaskKey::Move(game) = key else { continue };
            let turn = VerifiedTurn { height, remaining_hint_count: HINTS_PER_TURN };
            self.verified_turns.entry((job, game)).or_insert(turn).height = height;
        }
        self.verified_turns.retain(|_, turn| turn.height + OPPONENT_TIMEOUT_BLOCKS > height);
        self.specs =
            BTreeMap::from_iter(self.verified_turns.keys().filter_map(|(job, _)| {
                Some((*job, specs.get(job).or(self.specs.get(job))?.clone()))
            }));
        self.tasks.retain(|id, (hint_height, _)| *hint_height > height && !rows.contains_key(id));
        rows.extend(self.tasks.iter().map(|(id, (_, task))| (*id, task.clone())));
    }

    /// Returns those of `hints` that follow a verified turn and for which `is_new` holds.
    pub fn accept_hints(
        &mut self,
        hints: TurnHints,
        is_new: impl Fn(&TaskId) -> bool,
    ) -> Vec<(TaskId, Task)> {
        self.height = self.height.max(hints.height);
        Vec::from_iter(hints.turns.into_iter().filter_map(|(job, task)| {
            let is_step = |Interval { start, end }| end.checked_sub(start) == Some(1);
            let game = match task {
                Task::Dissect { game } | Task::Select { game, .. } if !is_step(game.interval) => {
                    game
                }
                Task::Prove { game } if is_step(game.interval) => game,
                _ => return None,
            };
            let id = Some((job, TaskKey::Move(game))).filter(&is_new)?;
            self.find_enclosing_turn(job, game)?.remaining_hint_count -= 1;
            self.tasks.insert(id, (hints.height, task.clone()));
            Some((id, task))
        }))
    }

    fn find_enclosing_turn(&mut self, job: JobId, game: Game) -> Option<&mut VerifiedTurn> {
        let (start, arity) = (game.interval.start, self.arity);
        let create_key = |start, end| (job, Game { interval: Interval { start, end }, ..game });
        let turns = self.verified_turns.range_mut(create_key(0, 0)..=create_key(start, u64::MAX));
        turns.rev().take(MAX_CANDIDATE_COUNT).find_map(|((_, outer), turn)| {
            (turn.remaining_hint_count > 0
                && is_near_descendant(game.interval, outer.interval, arity))
            .then_some(turn)
        })
    }
}

/// Returns whether `inner` is a part of `outer`, or a part of a part (D2).
fn is_near_descendant(inner: Interval, outer: Interval, arity: u32) -> bool {
    let contains_inner = |part: &Interval| part.start <= inner.start && inner.end <= part.end;
    let find_part = |parent: &Interval| parent.split_parts(arity).into_iter().find(contains_inner);
    let outer = Some(outer).filter(|outer| *outer != inner && contains_inner(outer));
    std::iter::successors(outer, find_part).take(3).any(|part| part == inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: JobId = JobId { batch: 0, index: 0 };

    fn create_turn((start, end): (u64, u64)) -> (TaskId, Task) {
        let game = Game { defender: 0, interval: Interval { start, end } };
        ((JOB, TaskKey::Move(game)), Task::Dissect { game })
    }

    fn merge_rows(hints: &mut Hints, height: Height, turns: &[(u64, u64)]) -> Vec<(TaskId, Task)> {
        let mut rows = turns.iter().copied().map(create_turn).collect();
        hints.extend_rows(height, &mut rows, &BTreeMap::new());
        rows.into_iter().collect()
    }

    fn offer_hint(hints: &mut Hints, job: JobId, task: Task) -> bool {
        !hints.accept_hints(TurnHints { height: 12, turns: vec![(job, task)] }, |_| true).is_empty()
    }

    #[test]
    fn a_verified_turn_admits_only_two_moves_of_its_next_rounds() {
        let mut hints = Hints::new(2);
        merge_rows(&mut hints, 10, &[(8, 16)]);
        assert!(!offer_hint(&mut hints, JOB, Task::Store { number: 0 }));
        assert!(!offer_hint(&mut hints, JobId { index: 1, ..JOB }, create_turn((8, 12)).1));
        for interval in [
            (0, 12),
            (12, 17),
            (8, 15),
            (9, 11),
            (8, 9),
            (8, 16),
            (12, 12),
            (14, 10),
            (u64::MAX, 0),
        ] {
            assert!(!offer_hint(&mut hints, JOB, create_turn(interval).1), "{interval:?}");
        }
        let verdicts = [(8, 12), (12, 16), (8, 10)]
            .map(|interval| offer_hint(&mut hints, JOB, create_turn(interval).1));
        assert_eq!(verdicts, [true, true, false]);
    }

    #[test]
    fn a_hint_lasts_until_its_height_is_verified_and_polling_until_the_game_stops() {
        let mut hints = Hints::new(2);
        assert!(!hints.needs_poll());
        merge_rows(&mut hints, 10, &[(8, 16)]);
        assert!(offer_hint(&mut hints, JOB, create_turn((8, 12)).1));
        assert_eq!(merge_rows(&mut hints, 11, &[]), [create_turn((8, 12))]);
        assert_eq!(merge_rows(&mut hints, 12, &[]), []);
        assert!(hints.needs_poll());
        merge_rows(&mut hints, 10 + OPPONENT_TIMEOUT_BLOCKS, &[]);
        assert!(!hints.needs_poll());
    }

    #[test]
    fn a_verified_row_replaces_a_false_hint_of_the_same_turn() {
        let mut hints = Hints::new(2);
        merge_rows(&mut hints, 10, &[(8, 16)]);
        let game = Game { defender: 0, interval: Interval { start: 8, end: 12 } };
        assert!(offer_hint(&mut hints, JOB, Task::Select { game, interior_hashes: Vec::new() }));
        assert_eq!(merge_rows(&mut hints, 11, &[(8, 12)]), [create_turn((8, 12))]);
    }
}
