# `genesis verify` did not print the protocol version

**Found by** a model that tested the operator's tools.

**How it showed.** It accepted a genesis of version 2, from which the binary cannot start a chain, and printed the same lines as for a current one.

**Cause.** The summary omitted the field.

**Fix.** It prints the version beside the latest one, and says if no chain can start from it or if its currency has the wrong minor unit. It refuses
neither, because a party that joins a running chain verifies an old genesis.

**Cost.** One more line of output.

**Test.** `ceremony_is_reproducible_and_detects_tampering`.
