# A refusal's text differed from that of release 0.4.0

**Found by** the tester of operator tools, a model.

**Symptom.** Under protocol version 4, the two releases refused one refutation with different reasons. A receipt stores the reason, so
a faulty leader that included it would have split their state roots.

**Cause.** The reason quoted the trap of the witness, and the texts of `ebreak` and of two runtime failures had been improved.

**Fix.** The ledger keeps the releases' texts for these traps, for refutations and for version 3's proofs. No other text that reaches a
receipt has changed since 0.4.0.

**Cost.** None.

**Test.** `a_witness_with_a_wrong_status_is_refused_with_the_text_of_the_releases`.
