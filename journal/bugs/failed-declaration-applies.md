# A failed `payment declare` had taken effect

**Found by** the tester of clients' requests, a model.

**Symptom.** The command refused a partly submitted batch, but had changed its event. With a mistyped name, its jobs were paid again.

**Cause.** The release of ambiguous jobs follows the declaration, and its errors were returned as those of the declaration.

**Fix.** A partial batch needs no release. Every other such error says that the declaration is saved, and is no `RefusedError` in Python.

**Cost.** None.

**Tests.** `the_declaration_of_a_partial_batch_succeeds` and `an_error_after_a_declaration_says_that_it_is_saved`.
