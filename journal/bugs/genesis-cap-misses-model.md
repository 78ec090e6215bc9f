# `genesis create --cap` missed a model with a text data file

**Found by** a model that tested the operator's tools.

**How it showed.** The windows of the guide's first night assumed the default rate, and were four times as long.

**Cause.** The option hashed the bare ELF file, but a submission declares that a text data file is read to its end, which changes the program's hash.

**Fix.** A file caps both programs. A model with declarations of its owner still needs its hash, and so does each cap from `rules propose`.

**Cost.** The same arguments give another genesis than in 0.6.0, so all parties of a ceremony need one release.

**Test.** `the_cap_of_a_file_applies_to_its_model_with_any_data_file`.
