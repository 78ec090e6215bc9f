/* Exercises the runtime. The first word of the input names a case. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define PRINT(expression) printf("%s = %ld\n", #expression, (long)(expression))
#define PRINT_ERROR(expression) (errno = 0, PRINT(expression), PRINT(errno))

static char *map_data(size_t byte_count, int protection) {
    return mmap(NULL, byte_count, protection, MAP_PRIVATE, open("data", O_RDONLY), 0);
}

static char *map_zeros(int sharing) { return mmap(NULL, 8192, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0); }

static void check_reopening(void) {
    char bytes[16] = "";
    PRINT(read(open("/dev/stdin", O_RDONLY), bytes, 3) + read(open("/dev/fd/0", O_RDONLY), bytes + 3, 3));
    puts(bytes);
    PRINT(freopen(NULL, "rb", stdin) ? getchar() : -1);
    PRINT(dup2(open("data", O_RDONLY), STDIN_FILENO) + pread(open("/dev/stdin", O_RDONLY), bytes, 9, 7) + bytes[0]);
    PRINT_ERROR(close(STDIN_FILENO) + open("/dev/stdin", O_RDONLY));
    PRINT_ERROR(open("/proc/self/fd/99", O_RDONLY));
    fflush(stdout);
    assert(write(open("/dev/stdout", O_WRONLY), "overwritten", 11) == 11);
    assert(write(open("/dev/stdout", O_RDONLY), "refused", 7) < 0);
    assert(freopen(NULL, "ab", stdout));
    puts("appended");
}

static void check_truncation(void) {
    puts("a line that is truncated");
    assert(freopen(NULL, "wb", stdout));
    puts("result");
}

static void check_edge_arguments(void) {
    char bytes[16];
    struct stat status;
    int data = open("data", O_RDONLY | O_CLOEXEC | O_NONBLOCK), count = 0;
    volatile long negative = -1;
    PRINT(fcntl(data, F_GETFD) + 2 * fcntl(dup(data), F_GETFD) + 4 * fcntl(dup3(data, 9, O_CLOEXEC), F_GETFD));
    PRINT(fcntl(data, F_GETFL) & (O_ACCMODE | O_NONBLOCK | O_APPEND));
    PRINT(fcntl(data, F_SETFL, O_RDWR | O_APPEND) + (fcntl(data, F_GETFL) & (O_ACCMODE | O_NONBLOCK | O_APPEND)));
    PRINT(read(data, bytes, 7) + ioctl(data, FIONREAD, &count));
    PRINT(count);
    PRINT_ERROR(ioctl(99, FIONREAD, &count));
    PRINT_ERROR(dup3(data, 10, O_APPEND));
    PRINT_ERROR(dup2(data, -1));
    PRINT_ERROR(pread(data, bytes, 1, -1));
    PRINT_ERROR(pwrite(STDOUT_FILENO, bytes, 1, -1));
    PRINT_ERROR(read(data, bytes, negative));
    PRINT_ERROR(readv(99, NULL, 0));
    PRINT_ERROR(readv(data, &(struct iovec){bytes, 1}, negative));
    PRINT_ERROR(readv(data, &(struct iovec){bytes, -1}, 1));
    PRINT_ERROR(ftruncate(STDOUT_FILENO, -1));
    PRINT_ERROR(ftruncate(data, 0));
    PRINT_ERROR(fsync(99));
    PRINT_ERROR(open("", O_RDONLY));
    PRINT_ERROR(open("/dev/stdout", O_WRONLY | O_CREAT | O_EXCL, 0600));
    PRINT_ERROR(stat("", &status));
    PRINT_ERROR(fstatat(data, "", &status, 0));
    PRINT_ERROR(access("data", X_OK));
    PRINT_ERROR(access("data", 8));
    PRINT_ERROR(readlink("data", bytes, sizeof bytes));
    PRINT_ERROR(poll(&(struct pollfd){data, POLLRDNORM, 0}, 1, 0));
    PRINT_ERROR(mmap(NULL, 4096, PROT_READ, 0, data, 0));
    PRINT_ERROR(mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, data, 1));
    /* A mapping holds the whole of its last page. */
    PRINT(map_data(1, PROT_READ | PROT_WRITE)[4095] + map_data(12288, PROT_READ | PROT_WRITE)[12287]);

    /* The pages of a file are reused for anonymous memory. */
    munmap(map_data(8192, PROT_READ | PROT_WRITE), 8192);
    char *pages = memset(map_zeros(MAP_PRIVATE), 1, 8192), *mapped = map_data(1 << 20, PROT_READ);
    PRINT_ERROR(munmap(pages, negative));
    PRINT_ERROR(mprotect(pages + 1, 1, PROT_READ));
    PRINT_ERROR(madvise(pages + 16, 16, MADV_DONTNEED));
    PRINT_ERROR(madvise(pages, negative, MADV_DONTNEED));
    PRINT(madvise(pages, 8192, MADV_WILLNEED) + pages[16]);
    PRINT(madvise(pages, 1, MADV_DONTNEED));
    PRINT(pages[4095] + 2 * pages[4096]);
    PRINT(madvise(mapped, 8192, MADV_DONTNEED) + mapped[7]);
}

static void check_files(void) {
    char bytes[16] = "";
    struct stat status;
    int data = open("./data", O_RDONLY), copy = dup(data);
    PRINT(data);
    PRINT(fstat(data, &status) + status.st_size + S_ISREG(status.st_mode));
    PRINT(stat("data", &status) + status.st_size + access("data", R_OK));
    PRINT(lseek(data, -3, SEEK_END));
    PRINT(read(copy, bytes, sizeof bytes) + bytes[2]);
    PRINT(read(data, bytes, sizeof bytes));
    PRINT(pread(data, bytes, 5, 4097) + bytes[4]);
    PRINT(lseek(data, 4095, SEEK_CUR) + read(data, bytes, 1));
    PRINT(lseek(data, 1 << 30, SEEK_CUR) + read(data, bytes, 0));
    PRINT(lseek(data, -1, SEEK_SET) < 0 && errno == EINVAL);
    PRINT(write(data, bytes, 1) < 0 && errno == EBADF);
    PRINT(close(copy) == 0 && close(copy) < 0 && errno == EBADF);
    const char *mapped = mmap(NULL, status.st_size, PROT_READ, MAP_PRIVATE, data, 4096);
    char *private = mmap(NULL, status.st_size, PROT_READ | PROT_WRITE, MAP_PRIVATE, data, 0);
    PRINT(++private[4100] + 1000 * mapped[4]);
    PRINT(munmap((void *)mapped, status.st_size) + munmap(private, status.st_size));
    PRINT(isatty(STDOUT_FILENO) + write(open("/dev/null", O_WRONLY), bytes, 9));
    rewind(stdin);
    PRINT(getchar());

    PRINT(access("payout_minor_units", F_OK));
    FILE *payout = fopen("payout_minor_units", "w");
    fputs("99999999", payout);
    fputs("42", payout = freopen("payout_minor_units", "w", payout));
    fputs("00\n", freopen("payout_minor_units", "a", payout));

    fflush(stdout);
    off_t end = lseek(STDOUT_FILENO, 0, SEEK_CUR);
    assert(writev(STDOUT_FILENO, (struct iovec[]){{"abc", 3}, {"def", 3}}, 2) == 6 && !ftruncate(STDOUT_FILENO, end + 2));
    assert(pwrite(STDOUT_FILENO, "D", 1, 0) == 1);
    puts("after a hole");
    for (int line = 0; line < 7000; line++)
        fprintf(stderr, "line %04d\n", line);
}

/* Allocates several times the job's memory, and checks that live blocks keep their bytes and new ones are zero. */
static void check_memory(void) {
    struct { unsigned char *bytes; size_t size; } blocks[24] = {0};
    for (int round = 0; round < 400; round++) {
        int index = rand() % 24;
        size_t size = 1 + rand() % (rand() % 2 ? 2000000 : 200000), old_size = blocks[index].size;
        unsigned char *bytes = blocks[index].bytes;
        for (size_t offset = 0; offset < old_size; offset += 1024)
            assert(bytes[offset] == index + 1);
        if (index % 3 == 0) {
            bytes = realloc(bytes, size);
            assert(!old_size || bytes[0] == index + 1);
        } else if (index % 3 == 1) {
            free(bytes);
            bytes = calloc(size, 1);
        } else {
            /* A page in the middle first, then all of them. */
            assert(old_size < 8192 || !munmap(bytes + 4096, 1));
            assert(!old_size || !munmap(bytes, old_size));
            bytes = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        }
        for (size_t offset = 0; offset < size; offset += 1024) {
            assert(index % 3 == 0 || bytes[offset] == 0);
            bytes[offset] = index + 1;
        }
        blocks[index].bytes = bytes;
        blocks[index].size = size;
    }
    /* Beyond 1 KiB, qsort() consults the size of the host's memory before it sorts stably. */
    char words[300][8];
    for (int index = 0; index < 300; index++)
        sprintf(words[index], "%d%c%d", rand() % 9, 0, index);
    qsort(words, 300, sizeof *words, (int (*)(const void *, const void *))strcmp);
    for (int index = 0; index < 300; index++)
        puts(words[index] + 2);
}

static void print_environment(void) {
    uint64_t first, second;
    time_t now = time(NULL);
    assert(!getentropy(&first, sizeof first) && !getentropy(&second, sizeof second) && first != second && !sleep(1000));
    printf("%ld %ld %s", (long)clock(), sysconf(_SC_NPROCESSORS_ONLN), ctime(&now));
}

static void *run_thread(void *argument) { return argument; }

int main(void) {
    char name[32];
    assert(scanf("%31s ", name) == 1);
#define RUN_IF_NAMED(case_name, ...) \
    if (!strcmp(name, #case_name))   \
        for (int is_done = 0; !is_done; is_done = 1) { __VA_ARGS__; }
    RUN_IF_NAMED(files, check_files())
    RUN_IF_NAMED(reopening, check_reopening())
    RUN_IF_NAMED(truncation, check_truncation())
    RUN_IF_NAMED(edge_arguments, check_edge_arguments())
    RUN_IF_NAMED(release_file_copy, madvise(map_data(1, PROT_READ | PROT_WRITE), 1, MADV_DONTNEED))
    RUN_IF_NAMED(release_shared, madvise(map_zeros(MAP_SHARED), 1, MADV_DONTNEED))
    RUN_IF_NAMED(release_static, madvise((void *)((uintptr_t)stdout & -4096), 1, MADV_DONTNEED))
    RUN_IF_NAMED(load_past_data, return map_data(8192, PROT_READ)[4096])
    RUN_IF_NAMED(copy_past_data, map_data(4097, PROT_READ | PROT_WRITE))
    RUN_IF_NAMED(read_past_data, return pread(open("data", O_RDONLY), name, 1, 4097))
    RUN_IF_NAMED(pay_invalid, volatile double zero = 0; fprintf(fopen("payout_minor_units", "w"), "%d", INT32_MAX + !(zero / zero != 0)))
    RUN_IF_NAMED(memory, check_memory())
    RUN_IF_NAMED(environment, print_environment())
    RUN_IF_NAMED(pay, FILE *file = fopen("payout_minor_units", "w"); for (int code; (code = getchar()) != EOF;) putc(code, file))
    RUN_IF_NAMED(thread, pthread_create(&(pthread_t){0}, NULL, run_thread, NULL))
    RUN_IF_NAMED(pipe, return pipe((int[2]){0}))
    RUN_IF_NAMED(lock, fcntl(0, F_SETLK, &(struct flock){0}))
    RUN_IF_NAMED(optional_file, fopen("parameters.txt", "r"))
    RUN_IF_NAMED(data_prefix, access("data.bak", F_OK))
    RUN_IF_NAMED(read_data, fopen("data", "r"))
    RUN_IF_NAMED(write_data, fopen("data", "w"))
    RUN_IF_NAMED(large_allocation, printf("%p", malloc(99 << 20)))
    RUN_IF_NAMED(small_allocations, while (malloc(10000)))
    RUN_IF_NAMED(largest_result, return pwrite(STDOUT_FILENO, "x", 1, (32 << 20) - 1) != 1)
    RUN_IF_NAMED(large_result, return pwrite(STDOUT_FILENO, "x", 1, 32 << 20) != 1)
    RUN_IF_NAMED(abort, abort())
    RUN_IF_NAMED(signal, signal(SIGTERM, exit); raise(SIGTERM))
    RUN_IF_NAMED(exit, exit(256))
    return 0;
}
