# One reply took a worker to 1.9 GiB

**Found by** a model that tested the API.

**Symptom.** A reply of 16 million `Branch` nodes was decoded before any check.

**Cause.** A node takes one byte on the wire and 56 in memory.

**Fix.** The decoder limits the nodes of all proofs of a reply.

A bundle [decodes one reply at a time](hostile-bundle-exhausts-memory.md).

**Test.** `proofs::a_reply_with_more_nodes_than_any_valid_one_is_not_decoded`.
