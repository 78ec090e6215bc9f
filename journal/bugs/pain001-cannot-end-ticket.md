# A pain.001 export cannot end its ticket

- **Found by:** The tester of liens and tickets, a model.
- **Symptom:** Under protocol version 3, a pain.001 export of a partly settled batch is killed after its ticket, and another run id pays its payable jobs. The export of a batch with a copy of an unsettled job is refused, with the advice to repeat the first. That fails with "no payment is ready" until another job is payable.
- **Cause:** Since [second-run-consumes-ticket](second-run-consumes-ticket.md), only its own run ends a ticket, and a pain.001 export without a payment records no run.
- **Fix:** If its run id has a ticket, a pain.001 export records the run even without a payment, as a CSV export does. It then reports that there is nothing to send.
- **Rejected:** Letting another run record the abandoned run id. Its export may only be stalled, and that run could take a payment for which nobody writes a file.
- **Cost:** That run id is used up, so later payments need a new one.
- **Test:** `a_repeated_pain001_export_ends_its_ticket`.
