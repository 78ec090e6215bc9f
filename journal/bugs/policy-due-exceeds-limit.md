# A statement had more due than its aggregate limit allows

**Found by** a model that tested the clients.

**Symptom.** Two unexported events had 900.00 due under a limit of 600.00.

**Cause.** Each batch was measured against the whole remaining limit.

**Fix.** What earlier batches have due uses the limit first.

**Test.** `the_unexported_events_of_a_statement_share_their_limit`.
