# The sample refused a model that lists its directory

**Found by** a model that tested machine 5: "the program uses a data file, but the batch has none".

**Cause.** The listing loaded the data file's length to decide whether to show `data`, and the sample takes that load for a use.

**Fix.** The parameters of machine 5 have a separate word for whether the file exists.

**Test.** `a_model_that_lists_its_directory_needs_no_data_file`.
