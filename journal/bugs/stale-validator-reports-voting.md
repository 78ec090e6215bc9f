# After a pause across an epoch boundary, a validator answered from its old state

**Found by** the tester of consensus, a model.

**Symptom.** For 17 s it reported `voting` and answered from height 21, with its peers at 571.

**Cause.** Only a fetched block showed that it was behind, and its peers had pruned the one that it asked for.

**Fix.** A validator that executes no block reports `catching up` once f+1 peers have left its epoch, or it knows a later set. It then
replies 503 and polls for states twice a second. The last old reply came after 1.0 s. Requiring the stall keeps an ordinary epoch boundary
from causing a 503.

**Test.** `a_validator_whose_peers_have_pruned_its_epoch_is_not_caught_up`.
