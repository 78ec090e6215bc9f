# A running client accepted a height below the one in its height file

**Found by** the tester of the API, a model. After `payment hold` at height 31, a running Python client showed the payment as payable at height 28.

**Cause.** The file was read when the client was created. Later merges discarded the stored position.

**Fix.** Every request first reads the file, without its lock, and adopts a position that differs.

**Cost.** Three system calls per request.

**Test.** `height_file::a_running_client_honours_the_height_that_another_has_stored`.
