# `payment list` showed a return beside an id that no file has

**Found by** a model that tested the clients.

**Symptom.** A declaration with that id matched nothing, and the job was paid again.

**Cause.** The row had the id of the next payment, and the run and status of the last.

**Fix.** It has the id of the last payment.

**Test.** `a_list_has_the_id_of_the_payment_whose_status_it_shows`.
