# Commands used the genesis's parameters

**Found by** a model that tested the operator's tools.

**How it showed.** After validators raised `min_fee_per_kib`, `bond withdraw` without an amount always failed for lack of funds.

**Cause.** It subtracted the genesis's fee. `gerdt watch` likewise checked the genesis's `min_bond`, and submissions and a worker's offers of start
states used its `steps_per_block`.

**Fix.** They all call `Client::fetch_parameters`. The withdrawal subtracts the fee for its own length, and the lane's surcharge.

**Cost.** One more read. While the general lane is full, a withdrawal leaves up to the surcharge for 1 KiB behind.

**Test.** `commands_use_the_changed_fee_and_bond`.
