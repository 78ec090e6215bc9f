# Queued downloads without a credential blocked the others of their address

**Found by** the tester of queues, a model, as the remainder of [another bug](many-addresses-fill-download-queue.md).

**Symptom.** A download with a credential waited for over 1,200 without one.

**Cause.** Two of those held their address's positions while they waited for the ones that all addresses share.

**Fix.** A download takes its address's position last.

**Cost.** None known.

**Test.** `a_download_with_a_credential_does_not_wait_for_those_of_its_address_without_one`.
