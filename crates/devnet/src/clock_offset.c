// Preloaded into one process, this adds an offset to its wall clock. The offset is the native
// 64-bit number of seconds in the file GERDT_CLOCK_OFFSET_FILE, which may change at any time.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset_s;

__attribute__((constructor)) static void map_offset_file(void) {
    int descriptor = open(getenv("GERDT_CLOCK_OFFSET_FILE"), O_RDONLY);
    offset_s = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    if (offset_s == MAP_FAILED) abort();
    close(descriptor);
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // An allocator may read the clock before the constructor has run.
    if (!read_real_clock) return syscall(SYS_clock_gettime, clock, time);
    int result = read_real_clock(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *offset_s;
    return result;
}
