// An LD_PRELOAD library. While the file `stall` exists in the working directory, `pwrite64`
// creates the directory `stalled` and blocks.
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    while (access("stall", F_OK) == 0) {
        mkdir("stalled", 0700);
        usleep(10000);
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
