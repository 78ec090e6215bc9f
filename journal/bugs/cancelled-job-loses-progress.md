# A worker deleted the save of a job that it had cancelled

**Found by** a model that tested workers, and by one that read the lending rules.

**Symptom.** Long jobs of three owners never ended on a watcher with one thread, and a lie became final beside it.

**Cause.** The pool cancels a third execution on a core. Its save then counted as unused, and the next save of another job deleted it.

**Fix.** A save stays for as long as its lease. That also covers the saves of an earlier process whose leases wait for a core.

**Cost.** One file for each lease that has run for two minutes. A lease that expires and is not granted again at once still loses its save, and the next one lasts twice as long.

**Test.** `a_cancelled_lease_keeps_its_saved_progress_until_it_ends`.
