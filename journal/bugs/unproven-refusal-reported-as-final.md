# A hold was reported as refused without a proof, and then took effect

**Found by** the tester of the API, a model. The only configured validator answered a hold with `payment_exported` and forwarded it later. The
command said that a run covered the job, although no run existed.

**Cause.** `WriteError::get_refusal` returns proven and unproven refusals alike, and its callers made either final.

**Fix.** A hold or release is reported as too late only if a verified read shows that a run covers one of its transaction's jobs. Otherwise the
outcome stays unknown. The amount in a mempool's refusal for lack of funds is capped by the batch's proven maximum cost.

**Cost.** A refused decision reads the batch's payments.

**Test.** The refused hold in `crates/client/tests/client/payments.rs`.
