# An independent model of what is owed

Two rounds of single patches left 47 rows of payment bugs, because no test knew what is owed. The random nights had 4 seeds, one beneficiary, one limit,
and panicked on any question. `crates/client/tests/payment_model` generates an owner's commands and its bank's replies, runs them through the real client,
exporter, approver and ledger, and judges each answer from books of its own.

```sh
.ci/test --test payment_model
GERDT_SEEDS=5000..9000 GERDT_EXAMPLES=3 cargo test -p gerdt-client --test payment_model -- --ignored
```
