# A proxy's 404 ended `settle` at its start

**Found by** a model that followed other testers' leads. A proxy without a backend answered 404, and `settle` exited with "is no validator of this genesis".

**Cause.** One round of such replies counted as another service. A shard download also counted a maintenance page as a validator's final answer.

**Fix.** Once the client or its height file has a height, only another chain's certificate, or a validator's own 403, is a wrong configuration.
The first fix lacked the latter, so a revoked key without public reads would have waited until the cutoff. A download counts only replies that it can decode.

**Cost.** With a height file, a URL that was changed to another service waits until the cutoff, and prints the reply. Without one, a proxy's 404 still fails at once:
one reply cannot tell the two apart.

**Tests.** `a_foreign_reply_is_an_outage_once_the_urls_have_served_the_chain`, and `settle_outages` of the command.
