# `--ignore-column 'Payer #'` also ignored `Payer`

**Found by** a model that tested payments and clients.

**Symptom.** The jobs lost their payer or their aggregate limit without a message, so another account paid, or more than the limit.

**Cause.** Declarations were compared without punctuation, like the names of columns.

**Fix.** A declaration that is exactly one heading names no other. An inexact one that would ignore a known column is refused if it matches several, or differs in a symbol. A recorded batch is still reproduced by the old rule.

**Test.** `a_declaration_ignores_only_the_column_that_it_names`.
