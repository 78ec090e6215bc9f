# A slashed watcher raised no alert

**Found by** a model that tested the operator's tools.

**How it showed.** A watcher lost 10,000.00 EUR, and no scrape in 40 s succeeded, so `GerdtBondSlashed` stayed silent.

**Cause.** The gauge comes from the slashed process, which exited as soon as it was barred.

**Fix.** With a `metrics_address`, a barred watcher serves its metrics for 40 s before it exits.

**Cost.** That exit is 40 s later. A scrape interval above 35 s can still miss a run. `gerdt watch` still exits at once, because its running process says that jobs are covered.

**Test.** `a_barred_watcher_serves_its_slash_before_it_exits`.
