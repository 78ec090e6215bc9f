# A starting watcher could skip new batches

**Found by** a model that read the watcher's discovery for ways to skip a job.

**Symptom.** In a test, a watcher never found batches that were created between two pages of its first scan. That needs an owner with over
16,384 batches, or a validator that sends short pages.

**Cause.** The scan is in order of name hashes, and its pages come from different heights. Every number below the greatest that it saw counted as read.

**Fix.** The scan ignores batches that are newer than its first page. The first poll reads them in order of their numbers.

**Test.** `batches_that_are_created_during_the_first_scan_are_found`.
