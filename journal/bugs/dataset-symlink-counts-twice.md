# A link in a dataset counts as a second file

**Found by** a model that tested machine 5. With `latest.txt` as a link to `day-2.txt`, a model that sums the `DT_REG` entries paid 125,000.00 for 75,000.00.

**Cause.** An upload follows links, and a manifest has only files and empty directories.

**Still open,** and not attempted. Refusing such a link would refuse the ordinary model that opens `latest.txt`. A fix needs links in the manifest, which changes the root of every
dataset that has one, and their resolution in the runtime, which has under 1 KB of space left.

**Test.** Expected failure: `a_link_to_a_file_of_the_dataset_is_no_second_regular_file`.
