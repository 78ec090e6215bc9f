# A batch of machine version 3 had no executor

- **Found by:** The tester of upgrades, and as `machine-3-without-serving-executor` the tester of models. Both are models.
- **Symptom:** Jobs stayed queued beside an idle 0.4.0 executor, although the plan said 4.1 s.
- **Cause:** The client counted executors that serve only other owners, and the plan counted the cores of version 2.
- **Fix:** The plan and `job show` count the executors that serve the owner and run the batch's version. The submission is refused, naming
  `--machine-version 2`, if they run only version 2. If none is registered, nobody knows their version, and the plan warns.
- **Cost:** See [foreign-executor-downgrades-machine](foreign-executor-downgrades-machine.md).
- **Test:** `a_pool_of_version_2_needs_the_owners_choice`.
