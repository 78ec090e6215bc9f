# The bits of a NaN differ from those on x86-64

- **Found by:** The tester of models, a model. A remainder of [nan-sign-changes-payout](nan-sign-changes-payout.md).
- **Symptom:** Read through a union, `memcpy` or `transfer`, `0.0 / 0` has a clear sign bit, and on x86-64 a set one.
- **Cause:** RISC-V computes one positive NaN. x86-64 computes a negative one, and propagates the first operand that is a NaN.
- **No machine can give the native bits:** gcc 12 compiles `void add(double *sum, double *a, double *b) { *sum = *a + *b; }` to the same RISC-V instructions at `-Og` and `-O1`.
  For x86-64 it swaps the operands, so with `*a = 0.0 / 0` and `*b = -*a` the sum is `nan` at `-Og` and `-nan` at `-O1`. Equal instructions would need different results.
  Copying x86-64's rules would match only some programs, and is untried, because the translator's proofs rest on one canonical NaN.
- **Nor can the SDK correct them:** A computed NaN and a `nan` of the input have equal bits here, and opposite signs on x86-64.
- **A check at the read would fail valid models:** The same read copies an array with missing values, or tests for a NaN, as `gerdt_set_payout` does.
- **Partial fix:** If a sampled job had an invalid operation, the sample runs it again with x86-64's sign on each computed NaN, and refuses
  the batch if the payout differs. Negating every NaN would refuse a valid model, because x86-64 keeps the sign of an input's `nan`.
- **Open:** Jobs outside the sample or above 2^25 steps, machine version 1, and an operation on two NaNs of opposite signs.
- **Cost:** A second run of such sampled jobs.
- **Tests:** `a_payout_that_depends_on_the_sign_of_a_computed_nan_is_refused` and, expected to fail, `the_sign_bit_of_a_computed_nan_is_set_in_memory`.
