# The advice for a wrong declaration omitted the event's other attempts

**Found by** the tester of that advice, a model.

**Symptom.** After the steps that a refused `--retry-of` lists, 7,000.00 is paid again:

- advice-ignores-older-attempt: an older, undeclared attempt has paid.
- advice-pays-sibling-retry: a second retry has the same wrong original.
- advice-splits-retry-chain: the batch is a true retry of one that has the wrong original and has paid.

**Cause.** A correction took up to three declarations, each of which gave a name. A name silently stated that its batches differed from all
older unnamed batches, from all other names, and from the batches that it left.

**Failed attempts.** Two wordings of the steps: [mistyped-retry-advice-pays-twice](mistyped-retry-advice-pays-twice.md) and
[advice-merges-two-events](advice-merges-two-events.md).

**Fix.** `DeclareLateEvent` moves a batch and its retries in one transaction, and its new name answers for no older batch. The client refuses it
until `--distinct-from` names each batch that it [separates](../../docs/guides/payments.md#correcting-a-declaration). The random test showed that the
error must list all batches of the new event if the statement is about an unnamed payer.

**Limit.** A wrong `--retry-of` that leads to a named event has the bytes of a true one, so that batch is paid as that event until it is corrected.

**Cost.** One action of protocol version 5. `payment declare` sends one more transaction, reads the owner's declarations and the event's jobs,
and often needs the option. Submissions are unchanged.

**Tests.** `no_correction_pays_an_event_twice_and_each_event_can_be_paid`, and the three named `a_correction_...`.
