# A second debit in another statement of one file was not listed

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** The import exited with 0, where 0.6.0 had listed it.

**Cause.** Judging each message alone also limited that check to one message.

**Fix.** A debit is listed if an earlier message of the file has one with another date or reference. Two separate files are still not compared.

**Test.** `a_second_debit_in_another_message_of_the_file_is_listed`.
