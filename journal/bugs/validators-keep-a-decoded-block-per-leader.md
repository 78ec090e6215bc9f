# Validators kept a decoded block of every leader

**Found by** a model that read the memory samples of a run with 100 validators.

**Symptom.** Validators reached 1.16 GiB under large blocks, against a target of 1 GiB.

**Cause.** The consensus library holds each leader's last block, and that included its decoded transactions.

**Fix.** A final block keeps only its encoding once ten more are final.

**Cost.** A later reader decodes it again. A block that never becomes final stays decoded until its leader's next one.

**Test.** `the_library_holds_old_final_blocks_only_as_their_encodings`.
