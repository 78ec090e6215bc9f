# The result of an aborted job was reported as not ready

**Found by** the tester of the clients, a model. Python's `fetch_result` raised `NotReadyError`, whose remedy is to wait.

**Cause.** The client took every job without a settlement for unfinished, and an aborted job has none.

**Fix.** It fails with `TransferError::Aborted`, which is `RefusedError` in Python. There is no cost.

**Test.** `test_aborted_batch_is_listed_and_pays_nothing`.
