# A replay that ran out of memory would stop the validator's systemd unit

**Found by** a model that read the unit file. It was not reproduced under systemd.

**Symptom.** When memory runs out, the kernel kills a replay process first, because it sets `oom_score_adj` to 1000. The validator is built to
repeat that replay, but systemd would stop it too.

**Cause.** The unit had systemd's default `OOMPolicy=stop`, which applies to every process of the unit.

**Fix.** `OOMPolicy=continue`.

**Cost.** Operators must add the line to an installed unit.

**Tests.** `the_validators_unit_survives_a_replay_process_that_runs_out_of_memory` checks only the unit file.
`replays_are_confined_and_survive_every_crash_of_the_translator` covers the validator's side.
