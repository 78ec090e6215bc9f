//! Exhaustive search of one game between an honest player, an opponent and their relays (D2, D3).
//!
//! The honest player runs the decisions of [`Move`]. Relays lose, repeat and reorder every move, and
//! either player can restart and forget the game. A *consistent* opponent plays a false history by the
//! same rules. An *equivocating* one signs any hashes for any interval at any time.

use gerdt_types::game::{Move, StepAssertion};
use gerdt_types::{Hash, Interval};
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

const HONEST: usize = 0;
const LIAR: usize = 1;

#[derive(Clone, Copy, PartialEq)]
enum Opponent {
    Consistent,
    Equivocating,
}

#[derive(Clone, Copy)]
struct GameModel {
    root: Interval,
    arity: u32,
    /// The liar's states are false from this step on.
    wrong_step: u64,
    opponent: Opponent,
    /// Plants a bug: the honest player takes its assertion's start hash from the opponent's.
    trusts_start_hash: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct GameState {
    /// The interval of each player's latest move, as (start, end).
    intervals: [(u64, u64); 2],
    /// The intervals of all moves that each player has signed, any of which a relay may deliver.
    sent: [BTreeSet<(u64, u64)>; 2],
    /// Whether a player holds a signed assertion that a witness refutes.
    is_refuted: [bool; 2],
}

#[derive(Clone, Debug, PartialEq)]
enum GameAction {
    Deliver { recipient: usize, content: Move },
    Restart(usize),
}

fn get_hash(step: u64, is_true: bool) -> Hash {
    Hash([2 * step as u8 + u8::from(is_true); 32])
}

/// Only a true state has a witness.
fn is_refutable(assertion: &StepAssertion) -> bool {
    assertion.start_hash == get_hash(assertion.step, true)
        && assertion.end_hash != get_hash(assertion.step + 1, true)
}

impl GameModel {
    fn create_move(&self, (start, end): (u64, u64), is_true: impl Fn(u64) -> bool) -> Move {
        let (interval, get_hash) = (Interval { start, end }, |step| get_hash(step, is_true(step)));
        match interval.get_interior_steps(self.arity) {
            steps if steps.is_empty() => Move::Assertion(StepAssertion {
                step: start,
                start_hash: get_hash(start),
                end_hash: get_hash(end),
            }),
            steps => Move::Dissection {
                interval,
                interior_hashes: steps.into_iter().map(get_hash).collect(),
            },
        }
    }

    fn create_own_move(&self, player: usize, interval: (u64, u64)) -> Move {
        self.create_move(interval, |step| player == HONEST || step < self.wrong_step)
    }

    /// Lists a move for every interval, in the game or not, and every choice of true and false hashes.
    fn list_all_moves(&self) -> Vec<Move> {
        let mut moves = Vec::new();
        for start in 0..=self.root.end {
            for end in start + 1..=self.root.end + 1 {
                for bits in 0..1u64 << (end - start + 1) {
                    let content =
                        self.create_move((start, end), |step| bits >> (step - start) & 1 == 1);
                    if !moves.contains(&content) {
                        moves.push(content);
                    }
                }
            }
        }
        moves
    }

    fn deliver_move(&self, state: &mut GameState, recipient: usize, reply: &Move) -> Option<()> {
        reply.find_round(self.root, self.arity)?;
        match (self.create_own_move(recipient, state.intervals[recipient]), reply) {
            (Move::Assertion(own), Move::Assertion(other)) if recipient == HONEST => {
                state.is_refuted[LIAR] |= own.contradicts(other) && is_refutable(other);
                let start_hash =
                    if self.trusts_start_hash { other.start_hash } else { own.start_hash };
                // The opponent knows a preimage of its own start hash, with another successor.
                state.is_refuted[HONEST] |=
                    start_hash != get_hash(own.step, true) || is_refutable(&own);
            }
            (own, _) => {
                let Interval { start, end } = own.find_next_interval(reply, self.arity)?;
                assert!(
                    end - start < own.get_interval().get_step_count(),
                    "a move is answered twice"
                );
                state.intervals[recipient] = (start, end);
                state.sent[recipient].insert((start, end));
            }
        }
        Some(())
    }

    /// Returns whether the liar is refuted once one honest relay passes on both latest moves.
    fn ends_on_honest_relay(&self, state: &GameState) -> bool {
        let mut state = state.clone();
        for recipient in [HONEST, LIAR].repeat(self.root.get_step_count() as usize) {
            let sender = 1 - recipient;
            let content = self.create_own_move(sender, state.intervals[sender]);
            self.deliver_move(&mut state, recipient, &content);
        }
        state.is_refuted[LIAR] && state.intervals[HONEST] == (self.wrong_step - 1, self.wrong_step)
    }
}

impl Model for GameModel {
    type State = GameState;
    type Action = GameAction;

    fn init_states(&self) -> Vec<GameState> {
        let root = (self.root.start, self.root.end);
        let sent = [[root].into(), [root].into()];
        vec![GameState { intervals: [root; 2], sent, is_refuted: [false; 2] }]
    }

    fn actions(&self, state: &GameState, actions: &mut Vec<GameAction>) {
        actions.extend([HONEST, LIAR].map(GameAction::Restart));
        if self.opponent == Opponent::Equivocating {
            let moves = self.list_all_moves().into_iter();
            return actions
                .extend(moves.map(|content| GameAction::Deliver { recipient: HONEST, content }));
        }
        for sender in [HONEST, LIAR] {
            actions.extend(state.sent[sender].iter().map(|&interval| GameAction::Deliver {
                recipient: 1 - sender,
                content: self.create_own_move(sender, interval),
            }));
        }
    }

    fn next_state(&self, state: &GameState, action: GameAction) -> Option<GameState> {
        let mut state = state.clone();
        match action {
            GameAction::Restart(player) => {
                state.intervals[player] = (self.root.start, self.root.end)
            }
            GameAction::Deliver { recipient, content } => {
                self.deliver_move(&mut state, recipient, &content)?
            }
        }
        // Nobody reads the honest moves, so they would only multiply the states.
        if self.opponent == Opponent::Equivocating {
            state.sent = Default::default();
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("P3", |_, state| !state.is_refuted[HONEST]),
            Property::<Self>::always(
                "a consistent liar loses at its first wrong step",
                |model, state| {
                    model.opponent == Opponent::Equivocating || model.ends_on_honest_relay(state)
                },
            ),
            Property::<Self>::sometimes("D3", |_, state| state.is_refuted[LIAR]),
        ]
    }
}

#[test]
fn honest_player_is_never_refuted_and_refutes_a_consistent_liar() {
    let mut state_count = 0;
    for (opponent, end) in [(Opponent::Consistent, 33), (Opponent::Equivocating, 9)] {
        for (arity, end) in
            [2, 3, 4].into_iter().flat_map(|arity| (2..=end).map(move |end| (arity, end)))
        {
            let last_wrong_step = if opponent == Opponent::Consistent { end } else { 2 };
            for wrong_step in 2..=last_wrong_step {
                let root = Interval { start: 1, end };
                let model =
                    GameModel { root, arity, wrong_step, opponent, trusts_start_hash: false };
                let checker = model.checker().spawn_bfs().join();
                checker.assert_properties();
                state_count += checker.unique_state_count();
            }
        }
    }
    println!("{state_count} states");
}

#[test]
fn player_that_signs_its_opponents_hash_violates_p3() {
    let (root, opponent) = (Interval { start: 1, end: 5 }, Opponent::Equivocating);
    let model = GameModel { root, arity: 2, wrong_step: 3, opponent, trusts_start_hash: true };
    model.checker().spawn_bfs().join().assert_any_discovery("P3");
}
