# Beside one cut-off validator, `gerdt watch` reported full coverage

**Found by** a model that tested disputes.

**Symptom.** A partition left the watcher with one validator. A lie settled, while the watcher printed `uncovered 0` and `gerdt_worker_connected` was 1.

**Cause.** Any verified reply counted as a connection. A validator that is cut off keeps serving its last state.

**Fix.** `Client::validate_connection` accepts a stale state only if 2f+1 validators reply: the ledger has then halted, and its windows pause.
The watcher and every worker's metrics use it.

**Cost.** While the state is stale, or the local clock is wrong, each poll asks every validator for its height.
A ledger that has halted because over f validators are down is reported like a partition, from which a client cannot tell it.

**Test.** `a_stale_state_protects_jobs_only_while_a_quorum_replies`.
