# One validator's false acknowledgements blocked every new data file

**Found by** the tester of workers and storage, a model.

**Symptom.** One of 19 validators acknowledged 60 manifests without bytes and fell silent. An honest submission with a data file failed
after 137 s, with 11 of 13 acknowledgements.

**Cause.** All acknowledged files shared two permits in order of arrival, and each search for absent bytes held one for the 15 s of the
silent validator's timeout. The uploader itself reaches at most 12 validators.

**Fix.** A search first takes the permit of any one validator that has acknowledged the file, and then one of eight shared permits. So f
faulty validators put at most f searches ahead of an honest file, whatever the number of their manifests: about a minute for f = 33.

**Cost.** Up to 64 MiB of chunks in flight instead of 16.

**Test.** `false_acknowledgements_do_not_hold_up_the_copy_of_a_real_file`.
