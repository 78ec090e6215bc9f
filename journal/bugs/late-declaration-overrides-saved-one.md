# A delayed declaration replaced one that was reported as saved

- **Found by:** The history tester, a model.
- **Symptom:** Without a quorum, a mistyped `payment declare` timed out, and its correction printed `saved`. The mistyped one
  applied after the outage, and 6 of 6 jobs were paid again.
- **Cause:** The client skipped a declaration that equalled the row it had read. The ledger compared the previous value, not its age.
- **Fix:** The client always writes. A declaration carries the height that it observed, and is refused after a newer one.
- **Cost:** A repeated declaration pays a transaction's fee. Of two concurrent ones, the second is refused.
- **Test:** `a_repeated_declaration_invalidates_a_delayed_one`.
