# A file's rejection was dropped if another report of the download listed its payments

**Found by** a model that tested public sample files.

**Symptom.** Three rejected payments stayed `accepted`, with status 0.

**Cause.** The messages of a file were one list, so one report's payments were exceptions to another's status.

**Fix.** [Each message is judged alone](../bank-replies.md#judging-each-message-alone).

**Test.** `each_report_of_an_envelope_is_judged_alone`.
