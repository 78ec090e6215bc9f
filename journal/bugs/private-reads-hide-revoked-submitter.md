# Without public reads, `settle` took its revoked key for an outage

**Found by** a model that tested the fixes of outages. The command printed the validators' 403, and waited until its cutoff.

**Cause.** The fix of [a proxy's 404](proxy-404-ends-settle.md) counted every HTTP status as an outage once the client has a height.

**Fix.** A validator's own 403 from every URL, or a quorum's refusal of the key, is a wrong configuration, with status 1.

**Test.** `a_foreign_reply_is_an_outage_once_the_urls_have_served_the_chain`.
