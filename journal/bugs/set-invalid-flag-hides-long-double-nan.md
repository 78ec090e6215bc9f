# One conversion disabled the rule for 128-bit NaNs

**Found by** a model that tested the machine. After `(int)-3.4e38`, `sqrtl(-2)` paid the whole limit. Valid calls of `remainder` and `expl` failed instead.

**Cause.** The machine trapped when a CSR instruction changed the invalid flag from clear to set. The permitted conversion had set it, and glibc restores it with a write.

**Fix.** [Machine 5](../machine-5.md) traps on a `csrs` that names the flag, whatever its old value, and never on a write.

**Cost.** Translated code has up to three more instructions at each `csrs`.

**Test.** `a_saturating_conversion_changes_no_rule_for_128_bit_numbers`, `raising_the_invalid_flag_agrees_after_translation`.
