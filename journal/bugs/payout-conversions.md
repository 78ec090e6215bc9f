# A converted NaN paid the limit, and two true payouts failed

**Found by** the tester of the known issues, a model. `(int)NaN` less a deductible paid 250,000.00. Payouts of exactly 21,474,836.47 and
42,949,672.95 failed.

**Cause.** The ledger recognized a converted NaN by three values, which any later arithmetic hides and a true payout can equal.

**Fix.** The SDK fails the conversion itself ([x86-divergences](x86-divergences.md)). The runtime of machine version 3 tags the two payouts as
exact, and protocol version 5 pays a tagged one.

**Wrong guess.** Tagging every payout that the runtime has parsed would pay the limit for `(int)NaN` from a plain compiler, which version 2
fails. A saturated conversion always raises the invalid flag, so the runtime tags only while that flag is clear.

**Cost.** The two payouts still fail after an unrelated invalid operation, and on machine version 2. Release 0.4.0 shows a tagged payout as a
failure beside its final amount, and rejects the batch's evidence.

**Tests.** `invalid_arithmetic_fails_a_c_model`, `the_largest_32_bit_payouts_are_paid_unless_an_operation_was_invalid`,
`the_largest_32_bit_payout_settles_from_protocol_version_5`.
