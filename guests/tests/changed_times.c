/* Prints which times each operation changes, for each kind of file and its directory, and which clocks each kind of
 * sleep advances. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000l
#define SLEEP_NS 50000000l
#define PAYOUT_NAME "payout_minor_units"
#define COUNT(array) (sizeof array / sizeof *array)

static long convert_time(struct timespec time) { return time.tv_sec * SECOND_NS + time.tv_nsec; }

static long read_clock(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return convert_time(now);
}

/* Linux dates files by the coarse clock, so every change after this gets a later time. */
static void wait_for_tick(void) {
    for (long start = read_clock(CLOCK_REALTIME); read_clock(CLOCK_REALTIME_COARSE) <= start;)
        usleep(1000);
}

static void print_changes(const struct stat *before, const struct stat *after, int prints_access) {
    printf(" %c%c%c", prints_access && convert_time(after->st_atim) > convert_time(before->st_atim) ? 'a' : '-',
           convert_time(after->st_mtim) > convert_time(before->st_mtim) ? 'm' : '-',
           convert_time(after->st_ctim) > convert_time(before->st_ctim) ? 'c' : '-');
}

static void print_statx_equality(int descriptor, const struct stat *expected) {
    struct statx actual;
    statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &actual);
#define IS_EQUAL(name) (actual.stx_##name##e.tv_sec * SECOND_NS + actual.stx_##name##e.tv_nsec == convert_time(expected->st_##name))
    printf(" %d%d%d\n", IS_EQUAL(atim), IS_EQUAL(mtim), IS_EQUAL(ctim));
}

/* Whether a read changes the access time depends on how Linux has mounted the directory. */
#define TRACE(statement)                                                                   \
    do {                                                                                   \
        struct stat before[2], after[2];                                                   \
        fstat(file, &before[0]), stat(".", &before[1]), wait_for_tick();                   \
        printf("%s: %s: %ld", path, #statement, (long)(statement));                        \
        fstat(file, &after[0]), stat(".", &after[1]);                                      \
        print_changes(&before[0], &after[0], !strstr(#statement, "read("));                \
        print_changes(&before[1], &after[1], 1), print_statx_equality(file, &after[0]);    \
    } while (0)

static int create_file(const char *path) { return open(path, O_RDWR | O_CREAT | O_TRUNC, 0644); }

static void trace_writes(const char *path, int file) {
    int data = open("data", O_RDONLY);
    TRACE(write(file, "1", 1));
    TRACE(write(file, "", 0));
    TRACE(pwrite(file, "2", 1, 0));
    TRACE(sendfile(file, data, NULL, 1));
    TRACE(ftruncate(file, 1) | lseek(file, 1, SEEK_SET));
    TRACE(pread(file, &(char){0}, 1, 0));
    TRACE(fsync(file));
    TRACE(fchmod(file, 0644));
    TRACE(chmod(path, 0644));
    TRACE(close(open(path, O_WRONLY)));
    TRACE(close(create_file(path)) | write(file, "3", 1) | pwrite(file, "4", 1, 0));
}

static void trace_names(void) {
    const char *path = "first";
    int file = create_file(path);
    trace_writes(path, file);
    TRACE(rename(path, path));
    TRACE(rename(path, "second"));
    TRACE(close(create_file(path)));
    TRACE(rename(path, "second"));
    file = create_file(path);
    TRACE(unlink(path));

    mkdir(path = "directory", 0755);
    file = open(path, O_RDONLY);
    TRACE(chmod(path, 0700));
    TRACE(rename("second", "directory/second"));
    TRACE(mkdir("directory/child", 0755));
    TRACE(rmdir("directory/child"));
    TRACE(rename("directory/second", "second"));

    struct stat before, after;
    stat("second", &before), wait_for_tick(), rename("second", PAYOUT_NAME), stat(PAYOUT_NAME, &after);
    printf("rename to the payout:"), print_changes(&before, &after, 1), puts("");
}

static void trace_sleeps(void) {
    static const clockid_t clocks[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME};
    const struct timespec duration = {0, SLEEP_NS};
    for (size_t kind = 0; kind < 3 + 2 * COUNT(clocks); kind++) {
        long starts[COUNT(clocks)];
        for (size_t index = 0; index < COUNT(clocks); index++)
            starts[index] = read_clock(clocks[index]);
        clockid_t clock = clocks[kind % COUNT(clocks)];
        long end = read_clock(clock) + SLEEP_NS;
        printf("sleep %zu: %d", kind,
               kind == 0   ? nanosleep(&duration, NULL)
               : kind == 1 ? poll(NULL, 0, SLEEP_NS / 1000000)
               : kind == 2 ? ppoll(&(struct pollfd){-1, POLLIN, 0}, 1, &duration, NULL)
               : kind < 6  ? clock_nanosleep(clock, 0, &duration, NULL)
                           : clock_nanosleep(clock, TIMER_ABSTIME, &(struct timespec){end / SECOND_NS, end % SECOND_NS}, NULL));
        for (size_t index = 0; index < COUNT(clocks); index++) {
            long elapsed_ns = read_clock(clocks[index]) - starts[index];
            printf(" %d", elapsed_ns >= SLEEP_NS && elapsed_ns < 600 * SECOND_NS);
        }
        puts("");
    }
    long start = read_clock(CLOCK_REALTIME);
    printf("ready file: %d", poll(&(struct pollfd){STDOUT_FILENO, POLLOUT, 0}, 1, 7200000));
    printf(" %d\n", read_clock(CLOCK_REALTIME) - start < 3600 * SECOND_NS);
}

int main(void) {
    static char log[64 << 10];
    setvbuf(stdout, log, _IOFBF, sizeof log);
    struct stat input, output, root, payout;
    fstat(STDIN_FILENO, &input), fstat(STDOUT_FILENO, &output);
    printf("new output: %d\n", time(NULL) - output.st_mtime < 600 && output.st_mtime > 0 && output.st_mtime >= input.st_mtime);
    wait_for_tick();
    long start = read_clock(CLOCK_REALTIME_COARSE);
    int file = create_file(PAYOUT_NAME);
    stat(".", &root), fstat(file, &payout);
    printf("first file: %d %d\n", convert_time(root.st_mtim) >= start, convert_time(payout.st_atim) >= start);
    trace_writes(PAYOUT_NAME, file), close(file);
    trace_writes("/dev/stdout", STDOUT_FILENO);
    const char *path = "/dev/stderr";
    file = STDERR_FILENO;
    TRACE(write(file, "1", 1));
    trace_names();
    trace_sleeps();
    return write(create_file(PAYOUT_NAME), "0", 1) != 1;
}
