/* One counter drives the clocks and dates the files. It advances no faster than time does on a host with Linux. */
#include "files.h"

#include <linux/time.h>

/* See crates/vm/src/step.rs. */
#define COUNT_STEPS_CALL 0x4703
/* More than any host executes: qemu-user has reached 12,800; see journal/file-times.md. */
#define STEPS_PER_US 32768

/* The time that sleeps and changes of files have taken. */
static uint64_t waited_us;
bool has_advanced_time;
/* Those of the files without a node, and of the root, whose node is created only when the job visits it. */
static struct file_times shared_times[ABSENT];

uint64_t read_time(void) {
    register uint64_t step_count __asm__("a0"), number __asm__("a7") = COUNT_STEPS_CALL;
    __asm__ volatile("ecall" : "=r"(step_count) : "r"(number));
    return START_TIME_US + waited_us + step_count / STEPS_PER_US;
}

/* Returns the time of a change. A system call that makes any takes a microsecond, about the least on Linux. */
uint64_t advance_time(void) {
    waited_us += !has_advanced_time;
    has_advanced_time = true;
    return read_time();
}

/* Returns the microseconds of `clock`. Those of processor time are always zero. */
uint64_t read_clock(int clock) {
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_REALTIME_ALARM || clock == CLOCK_TAI)
        return read_time();
    bool is_monotonic = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE ||
                        clock == CLOCK_BOOTTIME || clock == CLOCK_BOOTTIME_ALARM;
    return is_monotonic ? read_time() - START_TIME_US : 0;
}

/* Advances the clocks by what `end` exceeds `start_us`, without waiting. */
long simulate_sleep(uint64_t start_us, const struct __kernel_timespec *end) {
    if (!end)
        return -EFAULT;
    if (end->tv_sec < 0 || (uint64_t)end->tv_nsec >= SECOND_US * 1000)
        return -EINVAL;
    uint64_t end_us = (uint64_t)end->tv_sec * SECOND_US + (end->tv_nsec + 999) / 1000;
    waited_us += end_us - get_minimum(start_us, end_us);
    return 0;
}

struct file_times *get_times(const struct file *file) {
    return has_node(file) && file->node && *file->node->name ? &file->node->times : &shared_times[file->kind];
}

void record_creation(struct file_times *times) { times->access = times->modification = times->change = advance_time(); }

void record_modification(struct file_times *times) { times->modification = times->change = advance_time(); }

void record_change(struct file_times *times) { times->change = advance_time(); }

/* As with Linux's default, relatime, only the first read after a change counts. An input keeps the time 0. */
void record_access(struct file_times *times) {
    if (times->change && times->access <= times->change)
        times->access = advance_time();
}
