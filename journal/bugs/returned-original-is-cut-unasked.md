# An inherited limit cuts the repayment of a returned original without a question

**Open.** No fix has been tried. It is older than 6fc8a9a1.

**Found by** a model that tested payments.

**Symptom.** A night pays 200 under a limit of 500. A batch with 300 and no policy is later declared its correction, and pays 100. The bank returns the 200, and another night exhausts the limit.
The correction's export exits with 0, pays nothing and lists 200 as `over_limit`. The job should be `ambiguous`.

**Cause.** `find_unchecked_limit` takes an attempt whose own payments are whole for one whose cut a run has recorded. Here the shortfall comes from another attempt of the key.

**Test.** Expected failure: `a_limit_from_a_later_declaration_cuts_no_returned_original_without_a_question`.
