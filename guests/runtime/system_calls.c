/* Linux system calls for one thread, with deterministic clocks and a fixed random sequence. */
#include "files.h"

#include <asm/stat.h>
#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/fs.h>
#include <linux/futex.h>
#include <linux/mman.h>
#include <linux/poll.h>
#include <linux/resource.h>
#include <linux/stat.h>
#include <linux/sysinfo.h>
#include <linux/time.h>
#include <linux/times.h>
#include <linux/uio.h>
#include <linux/utsname.h>

/* Newer than the headers of Debian 12. */
#define NR_RISCV_HWPROBE 258
/* The kernel's structures for signals. */
#define SIGNAL_ACTION_BYTES 24
#define SIGNAL_SET_BYTES 8
#define SIGNAL_STACK_BYTES 24
#define TIME_BYTES 16
/* The modes of access(). */
#define EXECUTE_ACCESS 1
#define ALL_ACCESS 7

/* An ecall inside the runtime is a call of the machine. An unknown `number` fails the job with `value`. */
void call_machine(long number, long value) {
    register long a0 __asm__("a0") = value, a7 __asm__("a7") = number;
    __asm__ volatile("ecall" : : "r"(a0), "r"(a7) : "memory");
    __builtin_unreachable();
}

void exit_machine(long exit_code) { call_machine(__NR_exit, exit_code); }

void fail_job(enum failure_reason reason, uint32_t detail) { call_machine(0, (long)reason << 32 | detail); }

/* The top bytes of SplitMix64, from the same seed in every job. */
void fill_random(uint8_t *buffer, size_t byte_count) {
    static uint64_t state;
    while (byte_count--) {
        uint64_t bits = state += 0x9e3779b97f4a7c15;
        bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
        *buffer++ = (bits ^ bits >> 27) * 0x94d049bb133111eb >> 56;
    }
}

/* Returns success with `byte_count` zeros in the optional `output`. */
static long return_zeros(long output, size_t byte_count) {
    if (output)
        zero_bytes((void *)output, byte_count);
    return 0;
}

static long transfer_vectors(bool is_write, unsigned descriptor, const struct iovec *vectors, size_t vector_count) {
    long total_bytes = is_write ? write_file(descriptor, NULL, 0, NULL) : read_file(descriptor, NULL, 0, NULL);
    if (total_bytes < 0 && total_bytes != -EISDIR)
        return total_bytes;
    if (vector_count > UIO_MAXIOV)
        return -EINVAL;
    size_t requested_bytes = 0;
    for (size_t index = 0; index < vector_count; index++)
        if ((long)vectors[index].iov_len < 0 || (long)(requested_bytes += vectors[index].iov_len) < 0)
            return -EINVAL;
    if (requested_bytes == 0 || total_bytes < 0)
        return requested_bytes ? total_bytes : 0;
    if (!is_write)
        validate_read(descriptor, requested_bytes, NULL);
    for (; vector_count--; vectors++) {
        long byte_count = is_write ? write_file(descriptor, vectors->iov_base, vectors->iov_len, NULL)
                                   : read_file(descriptor, vectors->iov_base, vectors->iov_len, NULL);
        if (byte_count < 0)
            return byte_count;
        total_bytes += byte_count;
    }
    return total_bytes;
}

/* Every file is always ready, so nothing but the `timeout` could end a wait. */
static long poll_files(struct pollfd *requests, size_t request_count, const struct __kernel_timespec *timeout) {
    long ready_count = 0;
    for (; request_count--; requests++) {
        bool is_open = control_file(requests->fd, F_GETFD, 0) >= 0;
        requests->revents = requests->fd < 0 ? 0 : is_open ? requests->events & (POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM) : POLLNVAL;
        ready_count += requests->revents != 0;
    }
    if (!ready_count && !timeout)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_ppoll);
    return ready_count ?: simulate_sleep(0, timeout);
}

static long get_resource_limit(int resource, struct rlimit *limit) {
    if (limit)
        limit->rlim_cur = limit->rlim_max = resource == RLIMIT_STACK ? STACK_BYTES : resource == RLIMIT_NOFILE ? 1024 : RLIM_INFINITY;
    return 0;
}

/* glibc's qsort() is only stable for arrays below a quarter of the host's memory, so this is not `memory_bytes`. */
static long describe_system(struct sysinfo *system) {
    zero_bytes(system, sizeof *system);
    system->uptime = read_clock(CLOCK_BOOTTIME) / SECOND_US;
    system->totalram = system->freeram = 16ul << 30;
    system->procs = system->mem_unit = 1;
    return 0;
}

static long describe_kernel(struct new_utsname *kernel) {
    zero_bytes(kernel, sizeof *kernel);
    copy_bytes(kernel->sysname, "Linux", 5);
    copy_bytes(kernel->nodename, "gerdt", 5);
    copy_bytes(kernel->release, "6.1.0", 5);
    copy_bytes(kernel->machine, "riscv64", 7);
    return 0;
}

/* The job's user is root, who may execute a file only if somebody may. */
static long test_access(int directory, const char *path, int mode) {
    struct stat status;
    long error = mode & ~ALL_ACCESS ? -EINVAL : describe_path(directory, path, &status);
    return error ?: mode & EXECUTE_ACCESS && !S_ISDIR(status.st_mode) && !(status.st_mode & 0111) ? -EACCES : 0;
}

static long examine_file(int directory, const char *path, int flags, struct stat *status) {
    if (*path || !(flags & AT_EMPTY_PATH))
        return describe_path(directory, path, status);
    return directory == AT_FDCWD ? describe_path(directory, ".", status) : describe_descriptor(directory, status);
}

/* Rust tests for this call with a null `path`. */
static long examine_extended_status(int directory, const char *path, int flags, struct statx *output) {
    struct stat status;
    long error = path ? examine_file(directory, path, flags, &status) : -EFAULT;
    if (error)
        return error;
    zero_bytes(output, sizeof *output);
    output->stx_mask = STATX_BASIC_STATS;
    output->stx_blksize = status.st_blksize;
    output->stx_nlink = status.st_nlink;
    output->stx_mode = status.st_mode;
    output->stx_ino = status.st_ino;
    output->stx_size = status.st_size;
    output->stx_blocks = status.st_blocks;
    output->stx_atime.tv_sec = status.st_atime, output->stx_atime.tv_nsec = status.st_atime_nsec;
    output->stx_mtime.tv_sec = status.st_mtime, output->stx_mtime.tv_nsec = status.st_mtime_nsec;
    output->stx_ctime.tv_sec = status.st_ctime, output->stx_ctime.tv_nsec = status.st_ctime_nsec;
    return 0;
}

/* sendfile() and copy_file_range(), which differ in the `append_error` for a `target` with O_APPEND. */
static long copy_file_bytes(unsigned source, size_t *source_offset, unsigned target, size_t *target_offset, size_t byte_count,
                            long append_error) {
    static uint8_t buffer[PAGE_BYTES];
    long total_bytes = write_file(target, NULL, 0, target_offset) ?: read_file(source, NULL, 0, source_offset);
    if (total_bytes == -EBADF)
        return total_bytes;
    if (total_bytes || get_inode(&get_open_file(source)->file) == get_inode(&get_open_file(target)->file))
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_sendfile);
    if (get_open_file(target)->flags & O_APPEND)
        return append_error;
    byte_count = get_minimum(byte_count, INT32_MAX & -PAGE_BYTES);
    validate_read(source, byte_count, source_offset);
    for (long part_bytes; (part_bytes = read_file(source, buffer, get_minimum(byte_count - total_bytes, sizeof buffer), source_offset));)
        total_bytes += write_file(target, buffer, part_bytes, target_offset);
    return total_bytes;
}

/* Writes the seconds of `clock` and their fraction to the optional `output`. */
static long return_time(int clock, long output, unsigned units_per_us) {
    uint64_t time = read_clock(clock);
    if (output)
        copy_bytes((void *)output, (uint64_t[]){time / SECOND_US, time % SECOND_US * units_per_us}, TIME_BYTES);
    return 0;
}

static long truncate_path(const char *path, long length) {
    long descriptor = length < 0 ? -EINVAL : open_file(AT_FDCWD, path, O_WRONLY, 0);
    if (descriptor < 0)
        return descriptor;
    long result = truncate_file(descriptor, length);
    close_file(descriptor);
    return result;
}

/* With the mode `m`, glibc maps a whole file, seeks to its end, and never reads, so that it would hide a truncation.
 * If that seek returns another offset, it unmaps the file and reads it as in any other mode. */
static struct {
    enum { NO_STREAM, MAPPED, SEEK_SKIPPED } state;
    long descriptor, length;
} mapped_stream;

static long map_possible_stream(size_t byte_count, int protection, int flags, int descriptor, size_t offset) {
    struct stat status;
    long address = map_memory(byte_count, protection, flags, descriptor, offset);
    if (address > 0 && flags == MAP_SHARED && !offset && has_exact_end(descriptor) && !describe_descriptor(descriptor, &status)
        && status.st_size == (long)byte_count)
        mapped_stream = (typeof(mapped_stream)){MAPPED, descriptor, byte_count};
    return address;
}

/* Returns whether the call is that seek. Any program but glibc's would notice the offset, so its job fails. */
static bool skips_stream_seek(long number, const long *arguments) {
    if (mapped_stream.state == SEEK_SKIPPED && number != __NR_munmap)
        fail_job(UNSUPPORTED_ARGUMENTS, __NR_lseek);
    bool is_seek = number == __NR_lseek && arguments[0] == mapped_stream.descriptor && arguments[1] == mapped_stream.length
                   && arguments[2] == SEEK_SET;
    /* Reads would continue at that offset, whereas the mapping of fdopen() starts at 0. */
    if (is_seek && get_open_file(arguments[0])->offset)
        fail_on_file(UNSUPPORTED_ARGUMENTS, __NR_lseek, "a stream that starts within its file cannot have the mode ", "m");
    mapped_stream.state = is_seek ? SEEK_SKIPPED : NO_STREAM;
    return is_seek;
}

long handle_system_call(long number, const long *arguments) {
    if (mapped_stream.state && skips_stream_seek(number, arguments))
        return 0;
    long first = arguments[0], second = arguments[1], third = arguments[2];
    size_t offset = arguments[3];
    struct stat status;
    has_advanced_time = false;
    switch (number) {
    case __NR_exit:
    case __NR_exit_group: finish_process(first);

    case __NR_openat: return open_file(first, (const char *)second, third, arguments[3]);
    case __NR_close: return close_file(first);
    case __NR_dup: return duplicate_descriptor(first, 0);
    case __NR_dup3: return replace_descriptor(first, second, third);
    case __NR_fcntl: return control_file(first, second, third);
    case __NR_lseek: return seek_file(first, second, third);
    case __NR_read: validate_read(first, third, NULL); return read_file(first, (void *)second, third, NULL);
    case __NR_write: return write_file(first, (const void *)second, third, NULL);
    case __NR_pread64: validate_read(first, third, &offset); return read_file(first, (void *)second, third, &offset);
    case __NR_pwrite64: return write_file(first, (const void *)second, third, &offset);
    case __NR_readv:
    case __NR_writev: return transfer_vectors(number == __NR_writev, first, (const struct iovec *)second, third);
    case __NR_sendfile: return copy_file_bytes(second, (size_t *)third, first, NULL, arguments[3], -EINVAL);
    case __NR_copy_file_range: return copy_file_bytes(first, (size_t *)second, third, (size_t *)arguments[3], arguments[4], -EBADF);
    case __NR_ftruncate: return truncate_file(first, second);
    case __NR_fstat: return describe_descriptor(first, (struct stat *)second);
    case __NR_newfstatat: return examine_file(first, (const char *)second, arguments[3], (struct stat *)third);
    case __NR_statx: return examine_extended_status(first, (const char *)second, third, (struct statx *)arguments[4]);
    case __NR_faccessat: return test_access(first, (const char *)second, third);
    case __NR_fchmod: return change_descriptor_mode(first, second);
    case __NR_fchmodat: return change_path_mode(first, (const char *)second, third);
    case __NR_truncate: return truncate_path((const char *)first, second);
    case __NR_readlinkat: return describe_path(first, (const char *)second, &status) ?: -EINVAL;
    case __NR_ppoll: return poll_files((struct pollfd *)first, second, (const void *)third);
    case __NR_getcwd: return get_working_directory((char *)first, second);
    case __NR_chdir: return change_directory((const char *)first);
    case __NR_fchdir: return change_to_descriptor(first);
    case __NR_getdents64: return list_directory(first, (void *)second, third);
    case __NR_mkdirat: return create_directory(first, (const char *)second, third);
    case __NR_unlinkat: return remove_path(first, (const char *)second, third);
    case __NR_renameat2: return rename_path(first, (const char *)second, third, (const char *)arguments[3], arguments[4]);
    case __NR_umask: return FILE_MODE_MASK;
    case __NR_ioctl: return control_device(first, second, (int *)third);
    case __NR_flock:
    case __NR_fsync:
    case __NR_fdatasync:
    case __NR_fadvise64: return describe_descriptor(first, &status);
    case GERDT_DIVERT_STANDARD_OUTPUT: divert_standard_output(); return 0;

    case __NR_brk: return set_break(first);
    case __NR_mmap: return map_possible_stream(second, third, arguments[3], arguments[4], arguments[5]);
    case __NR_munmap: return unmap_memory(remove_bound(first), second);
    /* realloc() then allocates and copies. */
    case __NR_mremap: return -ENOMEM;
    case __NR_madvise: return advise_memory(remove_bound(first), second, third);
    case __NR_mprotect: return protect_memory(first, third);

    case __NR_nanosleep: return simulate_sleep(0, (const void *)first);
    case __NR_clock_nanosleep: return simulate_sleep(second & TIMER_ABSTIME ? read_clock(first) : 0, (const void *)third);
    case __NR_clock_gettime: return return_time(first, second, 1000);
    case __NR_clock_getres: return return_zeros(second, TIME_BYTES);
    case __NR_gettimeofday: return return_time(CLOCK_REALTIME, first, 1) | return_zeros(second, 2 * sizeof(int));
    case __NR_times: return return_zeros(first, sizeof(struct tms)) | read_clock(CLOCK_MONOTONIC) / (SECOND_US / TICKS_PER_SECOND);
    case __NR_getrusage: return return_zeros(second, sizeof(struct rusage));
    case __NR_getrandom: fill_random((uint8_t *)first, second); return second;
    case __NR_getrlimit: return get_resource_limit(first, (struct rlimit *)second);
    case __NR_prlimit64: return get_resource_limit(second, (struct rlimit *)arguments[3]);
    case __NR_sysinfo: return describe_system((struct sysinfo *)first);
    case __NR_uname: return describe_kernel((struct new_utsname *)first);
    case __NR_sched_getaffinity: return second < 8 ? -EINVAL : (*(uint64_t *)third = 1, 8);
    case __NR_getcpu: return return_zeros(first, sizeof(int)) | return_zeros(second, sizeof(int));
    case __NR_getpid:
    case __NR_gettid:
    case __NR_set_tid_address: return PROCESS_ID;

    /* Handlers are accepted and never run, because every signal fails the job. */
    case __NR_rt_sigaction: return return_zeros(third, SIGNAL_ACTION_BYTES);
    case __NR_rt_sigprocmask: return return_zeros(third, SIGNAL_SET_BYTES);
    case __NR_sigaltstack: return return_zeros(second, SIGNAL_STACK_BYTES);
    case __NR_kill:
    case __NR_tkill: fail_job(SIGNAL, second);
    case __NR_tgkill: fail_job(SIGNAL, third);
    /* Nothing could end a wait. */
    case __NR_futex:
        if ((second & FUTEX_CMD_MASK) != FUTEX_WAKE)
            fail_job(UNSUPPORTED_ARGUMENTS, number);
        return 0;

    case __NR_sched_yield:
    case __NR_set_robust_list:
    case __NR_getppid:
    case __NR_getuid:
    case __NR_geteuid:
    case __NR_getgid:
    case __NR_getegid: return 0;

    /* Libraries probe for these, and fall back on the calls above. */
    case __NR_faccessat2:
    case __NR_rseq:
    case __NR_clone3:
    case NR_RISCV_HWPROBE: return -ENOSYS;

    default: fail_job(UNSUPPORTED_SYSTEM_CALL, number);
    }
}
