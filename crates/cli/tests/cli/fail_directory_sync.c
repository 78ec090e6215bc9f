// An LD_PRELOAD library. The `fsync` of a directory that has an entry `fail_sync` fails with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    if (faccessat(descriptor, "fail_sync", F_OK, 0) == 0) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}
