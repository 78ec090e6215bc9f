# Games starved the executions of `gerdt watch`

**Found by** a model that tested disputes.

**How it showed.** One watcher core, 300 false claims of the true length, and a liar that never moved: 140 to 181 false payouts became final.

**Cause.** Each challenge starts a game, whose first dissection executes the segment again. Moves and start states were urgent work and
executions background work, which gets a quarter of the time. No window budgets for games.

**Fix.** An independent watcher's executions, and the loading of programs and data that they wait for, preempt games and start states.
The queue of executions is one ordered stream. Before, each job was a task that raced the others for a semaphore, so a long job could
overtake a short one, and a failing download held its core for ever. A failed attempt now goes back to the queue at the next poll.

**Cost.** While it has a backlog, the watcher plays no game. Validators then replay the segment, and the liar loses the replay share too.
In every worker, loading a program or data file now pauses a running move.

**Test.** `an_execution_ends_before_an_earlier_move_of_the_same_length`.
