/* Exercises the runtime. The first word of the input names a case. */
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define PRINT(expression) printf("%s = %ld\n", #expression, (long)(expression))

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
    PRINT(lseek(data, 1 << 30, SEEK_CUR) + read(data, bytes, 1));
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
