# `status --validator` printed a validator's bidirectional overrides

**Found by** the tester of the clients, a model. A component's state with U+202E reversed the rest of its line.

**Cause.** The command, and the filter for a mempool's refusals, removed only control characters.

**Fix.** Both use the ledger's definition of unprintable characters. **Cost.** None.

**Tests.** `status::tests::a_report_cannot_control_the_terminal`, `send::tests::refusal_with_control_characters_is_discarded`.
