# The release of a changed beneficiary paid both parties without saying so

**Found by** a model that worked a week as a user.

**Symptom.** After a sale under the same `--event`, seller and buyer were paid, and no message or guide named the alternative.

**Cause.** The question said only that the release pays in full.

**Fix.** The question says that both are paid, and names `--corrects` for a replacement. The release prints each amount, its beneficiary, and whose payment it adds to.

**Test.** `a_release_says_what_it_pays_to_whom_and_whether_both_parties_are_paid`.
