# A pain.001 export cannot end its ticket

- **Found by:** The tester of liens and tickets, a model.
- **Symptom:** Under protocol version 3, a pain.001 export of a partly settled batch is killed after its ticket, and another run id pays its payable jobs. The export of a batch with a copy of an unsettled job is refused, with the advice to repeat the first. That fails with "no payment is ready" until another job is payable.
- **Cause:** Since [second-run-consumes-ticket](second-run-consumes-ticket.md), only its own run ends a ticket, and a pain.001 export without a payment records no run.
- **Still open:** No fix was tried. A later run could record the abandoned run id.
- **Test:** `a_repeated_pain001_export_ends_its_ticket` is expected to fail.
