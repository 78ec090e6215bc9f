# Python's wait for results ignored missing ones and failed in an outage

**Found by** the tester of the API, a model. With expired results, `batch wait --results` failed and `wait_for_batch(include_results=True)` returned.

**Cause.** The check and the retry loop were in the command, not in the library.

**Fix.** Both call `Client::wait_for_storage`.

**Cost.** Python raises `UnavailableError` for an absent or overdue result, where it used to return.

**Test.** `test_wait_for_expired_results_fails`.
