/* Prints the relations between file times and the clock that hold in every run on Linux, each as its text and 1 or 0. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define SECOND_NS 1000000000l
/* Linux dates files by a clock that lags by a tick, or more on a busy host. */
#define MAX_LAG_NS (2 * SECOND_NS)
#define STEP_COUNT 5000
#define PRINT(relation) printf("%s: %d\n", #relation, relation)

static long convert_time(struct timespec time) { return time.tv_sec * SECOND_NS + time.tv_nsec; }

static long read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return convert_time(now);
}

static long read_time_of_day(void) {
    struct timeval now;
    gettimeofday(&now, NULL);
    return now.tv_sec * SECOND_NS + now.tv_usec * 1000 + 999;
}

static long read_by_stat(const char *path) {
    struct stat status;
    return stat(path, &status) ? -1 : convert_time(status.st_mtim);
}

static long read_by_fstat(const char *path) {
    struct stat status;
    int descriptor = open(path, O_RDONLY);
    return fstat(descriptor, &status) | close(descriptor) ? -1 : convert_time(status.st_mtim);
}

static long read_by_statx(const char *path) {
    struct statx status;
    return statx(AT_FDCWD, path, 0, STATX_MTIME, &status) ? -1 : status.stx_mtime.tv_sec * SECOND_NS + status.stx_mtime.tv_nsec;
}

static void append_line(const char *path) {
    FILE *file = fopen(path, "a");
    fputs("0", file), fclose(file);
}

static void print_relations(long (*read_file_time)(const char *), long (*read_now)(void)) {
    long start = read_now(), previous = 0;
    int is_ordered = 1, is_in_past = 1, is_recent = 1;
    for (int step = 0; step < STEP_COUNT; step++) {
        const char *path = step % 3 ? "log" : "depths";
        long before = read_now();
        append_line(path);
        long after = read_now(), written = read_file_time(path);
        is_ordered &= written >= previous;
        is_in_past &= written <= after && read_file_time(".") <= after;
        is_recent &= written >= before - MAX_LAG_NS;
        previous = written;
    }
    PRINT(is_ordered), PRINT(is_in_past), PRINT(is_recent);
    PRINT(read_now() - start < 3600 * SECOND_NS);
    PRINT(read_file_time("data") >= 0);
    PRINT(read_file_time("log") / SECOND_NS > read_file_time("data") / SECOND_NS);
}

int main(void) {
    /* Makes `data` as old as an input is on Linux, where the test has just written it. */
    long input_time = read_by_stat("data");
    if (input_time > 0)
        usleep(3500000);
    PRINT(time(NULL) > input_time / SECOND_NS);

    fclose(fopen("depths", "w")), fclose(fopen("log", "w"));
    print_relations(read_by_fstat, read_clock);
    print_relations(read_by_stat, read_time_of_day);
    print_relations(read_by_statx, read_clock);

    /* Only a sleep makes whole seconds differ in every run. */
    append_line("depths");
    long start = read_clock();
    usleep(3500000);
    append_line("log");
    PRINT(read_by_stat("log") / SECOND_NS > read_by_stat("depths") / SECOND_NS);
    PRINT(read_clock() - start >= 3500000000);

    PRINT(nanosleep(&(struct timespec){-1, 0}, NULL) == -1);
    PRINT(nanosleep(&(struct timespec){7200, SECOND_NS}, NULL) == -1);
    clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){time(NULL), 0}, NULL);
    PRINT(read_clock() >= start && read_clock() - start < 3600 * SECOND_NS);
}
