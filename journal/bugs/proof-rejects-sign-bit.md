# The proof rejected a branch on the sign of a sum

**Found by** a model that tested the machine, as "a register differs". Results were right, but the code was slower.

**Cause.** The checker erred, on the safe side. After a branch on the result of a floating-point comparison, both it and the translator replace that register by a constant.
The checker also did so for a single bit of any other floating-point result, such as a sign or a parity, and then expected a constant where the host rightly held the bit.

**Fix.** It tests that the bit is that of a comparison. `guests/tests/invalid_flag.c`, which had been changed to avoid the rejection, adds two `double`s again.

**Test.** `branches_on_one_bit_of_a_floating_point_result_agree`, `a_saturating_conversion_changes_no_rule_for_128_bit_numbers`.
The first at first passed without the fix, because its stride of 100,001 steps was too short to be translated.
