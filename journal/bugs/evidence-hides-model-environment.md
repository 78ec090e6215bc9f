# Evidence confirmed the program and hid its environment

- **Found by:** A model that tested payments.
- **Symptom:** `--env DEDUCTIBLE=80000` changed the payout, and no output showed it.
- **Cause:** `--program` accepts the ELF file under any declarations, which were not printed.
- **Fix:** Bundles, reruns and reviews show them. A receipt shows them with `--program`, without which they are unproven.
- **Cost:** A vote downloads the batch's programs.
- **Test:** `evidence_and_a_review_show_the_options_that_are_part_of_the_program`.
