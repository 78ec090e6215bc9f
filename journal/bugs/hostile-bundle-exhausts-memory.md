# A forged bundle took 59 times its size before any check

- **Found by:** A model that followed up leads.
- **Symptom:** A file of 53 MiB took 3 GiB.
- **Cause:** All replies were decoded first, and a proof's branch takes 1 byte in the file and 56 in memory.
- **Fix:** A bundle's lists stay encoded, and are decoded one item at a time. A receipt's proofs have the node limit of a reply.
- **Cost:** Each item is decoded twice.
- **Test:** `a_forged_file_takes_a_few_times_its_size`.
