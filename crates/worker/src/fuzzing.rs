//! Mutated turn hints, which are the only unproven input of a worker.

use crate::hints::Hints;
use gerdt_types::{Game, Hash, Interval, JobId, Task, TaskKey, api::TurnHints, decode, encode};
use std::collections::BTreeMap;

#[test]
fn fuzzed_hints_cause_at_most_two_moves_inside_a_verified_turn() {
    let job = JobId { batch: 1, index: 2 };
    let create_game = |start, end| Game { defender: 3, interval: Interval { start, end } };
    let tasks = [
        Task::Dissect { game: create_game(16, 20) },
        Task::Select { game: create_game(20, 24), interior_hashes: vec![Hash([1; 32]); 3] },
        Task::Prove { game: create_game(31, 32) },
    ];
    let sample = encode(&TurnHints { height: 12, turns: tasks.map(|task| (job, task)).into() });
    gerdt_fuzz::fuzz_decoder(20_000, &[sample], |bytes| {
        let Ok(reply) = decode(bytes) else { return false };
        let (mut hints, game) = (Hints::new(4), create_game(16, 32));
        let mut rows = BTreeMap::from([((job, TaskKey::Move(game)), Task::Dissect { game })]);
        hints.extend_rows(10, &mut rows, &BTreeMap::new());
        let accepted = hints.accept_hints(reply, |_| true);
        assert!(accepted.len() <= 2);
        for (id, _) in accepted {
            let TaskKey::Move(Game { defender: 3, interval: Interval { start, end } }) = id.1
            else {
                panic!("{id:?} is not a move of the verified game");
            };
            assert!(id.0 == job && 16 <= start && end <= 32 && [1, 4].contains(&(end - start)));
        }
        true
    });
}
