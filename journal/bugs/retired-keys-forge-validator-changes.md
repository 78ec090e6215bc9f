# Retired keys fooled a client that had kept its height file

**Found by** the tester of the API, a model.

**Symptom.** After three key rotations, the holder of the retired keys certified three other changes. `account show` printed that fork's balance.

**Cause.** The height file stored the set's index. Each process started from the genesis and adopted any sequence of changes that was long enough.

**Fix.** The client stores the certified changes in `HEIGHT_FILE.validators` and starts from them, so it never asks for those changes again. It fails
if it has adopted a change that differs from a stored one. A digest in the height file was rejected: releases 0.3.0 and 0.4.0 refuse any other
line, and an older Python package may share the file with newer commands.

**Cost.** A second file, once the chain has a change. A height file of an earlier release trusts the first sequence that it sees, and so does
one in a directory that is not writable, with a warning.

**Test.** `validator_changes::retired_keys_cannot_replace_the_stored_changes`.
