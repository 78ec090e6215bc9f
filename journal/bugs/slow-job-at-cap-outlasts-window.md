# Jobs that are slower than the cap outlasted their windows

**Found by** a model that reviewed the causes of other finds.

**How it showed.** 200 jobs that dirty every page of 256 MiB, declared at exactly the cap, delayed the watcher until a false payout on
the next job was final. Their fees were 14.34.

**Cause.** A window counted steps, and the owner picks a program whose steps are slow. Downloads and translation were in no window.

**Designs that were rejected.**
- One checking time from `step_limit`, memory and data. It at least doubles every night, and stays an estimate: the slowest known
  programs are a hundred times slower than the default cap.
- Extensions up to a fixed bound, after which the window closes. The owner then only has to outlast the bound, which costs it little.
- Refunding extensions when the claim proves wrong. It needs rows for each payer, and the watcher that eliminates a lie is rewarded already.

**Fix.** Rule C10, in protocol version 5. Any account can pay to extend a claimed job's window by two base windows. After 16 extensions,
only a whole replay makes the job final, so the bound escalates like every other timeout. The price is quadratic and totals one bond:
a watcher that is slightly late pays little, and a long stall costs more than a stalled dispute. Extensions use the `challenge` lane,
are saved like challenges, and pay that lane's fee.

`gerdt watch` extends a claimed job that it has not executed once `base_window_blocks` are left. It does not if it has fewer threads than
both `watch_cores` and its backlog: a laptop that selects a whole night would burn its funds and queue thousands of replays. The first
version kept the largest bond of its jobs in reserve, so one job with a huge bond would have stopped every extension. The reserve is now
at most half of its funds.

**Cost.**
- A stranger can delay one job by 32 minutes and a replay, for that job's bond. Validators are not paid for that replay. In virtual time,
  the attacked night whose last jobs get every extension takes 1.22 times its floor, or 8.1 hours, instead of 1.11.
- An owner can make an independent watcher pay up to one bond for each slow job. A watcher whose funds are spent is unprotected. A verifier pays nothing.
- A job's state has 26 more bytes, and there is a new action.

**Tests.** `the_window_of_a_claimed_job_is_extended_until_the_job_is_executed`, `the_last_extension_leaves_the_job_to_a_replay_for_one_bond_in_total`,
the model check `no_wrong_trace_is_final_beside_a_watcher_that_never_finishes` and `random_adversary_with_slow_jobs_violates_no_property`.
Both checkers find a window that closes after its last extension as a planted fault.
