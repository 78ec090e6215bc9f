# After the upgrade, a copy of a night with padded inputs was paid again

**Found by** a model that tested upgrades and the operator's tools.

**Symptom.** The same file under another event got no question, if 0.6.0 had paid it and its inputs had outer spaces.

**Cause.** The [fix that keeps those spaces](input-loses-leading-spaces.md) changed the job's content key.

**Fix.** The lookup also tries the key of the trimmed input.

**Limit.** Spaces between the parts of an input that joins several columns cannot be told from those inside a cell.

**Test.** `an_input_that_an_earlier_release_has_trimmed_is_recognized`.
