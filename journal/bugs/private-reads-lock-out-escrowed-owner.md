# Without public reads, a batch's escrow locked its owner out

**Found by** a model that tested the core.

**How it showed.** An owner with 10,050.00 created a batch of 10,000.00, and every later read got status 403. It could neither add jobs nor cancel.

**Cause.** A credential needs `min_bond` in balance, bonds and paid fees, and escrow was none of them.

**Fix.** The escrow of up to 256 batches counts too. Accepting every owner of a batch would let one deposit serve any number of identities. An account that transfers all its funds away still cannot read that receipt.

**Cost.** Up to 256 further reads for a request whose account is below `min_bond` otherwise.

**Test.** `an_owner_whose_funds_are_in_escrow_keeps_its_credential`.
