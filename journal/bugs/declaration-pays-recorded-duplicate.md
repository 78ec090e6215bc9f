# A declaration paid a job that a run of 0.4.0 had excluded as a duplicate

**Found by** a model that tested upgrades and recovery. No release has it.

**Symptom.** After the activation, `payment declare --event` on a retry released a job that its unnamed original had paid, without a message.

**Cause.** A named event ignored every older payer without a name, and no batch from before the activation has one.

**Fix.** That of [advice-omits-other-attempts](advice-omits-other-attempts.md): the declaration is refused, and lists each such payer.
It also [waits for the index](indexing-shows-duplicates-payable.md) from which it reads them.

**Test.** `a_declaration_does_not_release_a_duplicate_of_version_4_unconfirmed`.
