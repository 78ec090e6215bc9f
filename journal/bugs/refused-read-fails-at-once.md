# A read failed at once when every validator refused it

**Found by** the tester of the clients, a model. With status 503 from all validators, a read failed in milliseconds, not after 20 s.

**Cause.** The failover asked each validator once.

**Fix.** A client from a configuration file asks again every second after status 429 or 503, until its timeout. Workers have their own retry loops.

**Cost.** A command fails 20 s later while all validators are starting. It still fails at once if all refuse the connection.

**Test.** `heights::a_read_outlasts_refusals_by_every_validator_until_its_timeout`.
