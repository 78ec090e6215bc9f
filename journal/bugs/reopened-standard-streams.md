# Reopening a standard stream lost the input or the result

**Found by** the tester of the machine, a model. A second pass over `/dev/stdin`, or `freopen(NULL, ...)`, paid 0.00 for 9,000.00.

**Cause.** The runtime opened `/dev/stdin` as `dup`, with the old offset, and answered `ENOENT` for `/proc/self/fd/N`, which `freopen` opens.

**Fix.** In machine version 3 these paths name the file behind the descriptor, and opening one creates a new open file with the caller's flags.

**The other calls** were compared with Linux on edge arguments. These differed, and now agree or fail the job: `FIONREAD`, close-on-exec and
`O_NONBLOCK` flags, negative offsets, counts and lengths, invalid vectors, the flags of `dup3` and `mmap`, empty and descriptor-relative paths,
`O_DIRECTORY`, `X_OK`, `POLLRDNORM`, closed descriptors in `fsync`, `ioctl` and `readv`, and the last page of a private mapping.

**Cost.** A new machine version. Batches of version 2 keep the old behaviour. A model that writes both to `stdout` and to a reopened
`/dev/stdout` overwrites its result, as it does on Linux with a regular file.

**Test.** `files_and_memory_behave_as_on_linux`, which compares the cases `reopening`, `truncation` and `edge_arguments` with the host.
