# Written files lay in the clock's future

**Found by** a model that tested the fix of the file times. A test of a file's age paid 0.00 for 75,000.00. Machine 4, where every time is 0, pays right.

**Cause.** The clock stayed 0, and each alternating write to two files added a second.

**Fix.** Such writes add nanoseconds. A `stat` by path of a written file sets the real-time clock to the newest file's time.

**Cost.** A model that does so prints other dates than on machine 4. gfortran does it when it reopens a file.

**Still open** if the model reads the clock before that `stat`, or uses `fstat`. No choice serves every model:

| Choice | What goes wrong |
|---|---|
| Written files have the second 0, and the dataset an earlier one | A search for the newest file that starts from 0 finds none, as on machine 4. We judge that more common than a test for a negative age |
| The clock always follows the files, or is later than all | Every model's printed dates and seeds change, such as those in SWMM's report. A limit on elapsed time counts a second for each opened file |
| `fstat` sets the clock too | The same, because libraries call it for every file |

None of these was built.

**Test.** `a_written_file_is_neither_in_the_future_nor_hours_later`, and the operation `rewrite` of `generated_system_calls_agree_with_qemu`. Expected failure: `a_written_file_is_not_in_the_future_of_an_earlier_read_of_the_clock`.
