# A link in a dataset counted as a second file

**Found by** a model that tested machine 5. With `latest.txt` as a link to `day-2.txt`, a model that sums the `DT_REG` entries paid 125,000.00 for 75,000.00.

**Cause.** An upload follows links, and a manifest has only files and empty directories.

| Option | Result |
|---|---|
| Mark links in the manifest | The only exact fix, but it changes the root of every directory with a link. That root is part of `content_key`, so a night that 0.6.0 paid from the same directory would no longer be recognized under another event. Its evidence would no longer match the directory either |
| Declare links with the model | It keeps the root. But a dataset is uploaded without its model, and declarations have 4 KB |
| Refuse every link | A link to a terrain on another disk is ordinary, and documented |
| **Refuse a link whose target the dataset has too** | Chosen. The others were not built |

**Fix.** An upload, a submission and a local run refuse such a link, also within a linked directory. Evidence still accepts it. The directory itself may be a link.

**The first fix missed chains**, as a model that tested it found: with `day-2 -> ../store/day-2`, it accepted `latest -> day-2`. It looked only at a link's final target, which is outside.
Now each target of the chain counts. Refusing all links with one final target would also refuse scenarios that share a terrain, and the identical files of a content-addressed store, so those stay accepted.

**Cost.** A model that only opens `latest.txt` is refused too, since nothing shows whether a model skips links. Replacing the link by a copy gives the same root as before.

**Still open** as `external-symlink-becomes-file`: a link to anything else becomes a copy, which a model that skips links reads. Only the first option would fix that.

**Tests.** `a_link_to_a_file_of_the_dataset_is_no_second_regular_file` and `a_directory_that_is_a_link_or_has_links_to_other_files_is_accepted`. Expected failure: `a_link_to_another_file_is_no_regular_file`.
