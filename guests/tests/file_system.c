/* Its arguments are commands, each followed by one operand. `random SEED` prints the results of random system calls. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define CHOOSE(array) array[rand() % (sizeof array / sizeof *array)]
#define REPORT(call) report(#call, call)

static char buffer[3 << 20];
/* The routine's image must replace these. */
static int initialized = 7, zeroed[1 << 20];

static long report(const char *call, long result) {
    printf("%s: %ld %s\n", call, result, result < 0 ? strerrorname_np(errno) : "");
    return result;
}

static void print_checksum(const char *bytes, long count) {
    unsigned long checksum = 0;
    for (long index = 0; index < count; index++)
        checksum = checksum * 31 + (unsigned char)bytes[index];
    printf("checksum %lx\n", checksum);
}

static void list_directory(const char *path) {
    struct dirent **entries;
    for (int index = 0, count = REPORT(scandir(path, &entries, NULL, alphasort)); index < count; index++)
        printf("%s %d\n", entries[index]->d_name, entries[index]->d_type);
}

static void print_status(int result, const struct stat *status) {
    if (result == 0)
        printf("%o %ld\n", status->st_mode & S_IFMT, S_ISREG(status->st_mode) ? status->st_size : 0);
}

static void call_at_random(void) {
    static const char *const scratch_paths[] = {"a", "b", "a/b", "a/../b", "./c//", "tiles/new", "tiles/../a/c", "empty/x", "a/b/c"};
    static const char *const data_paths[] = {".", "tiles", "tiles/", "tiles.bin", "tiles/large", "tiles/deep", "tiles/deep/../0",
                                             "tiles/deep/0", "tiles-2", "tile", "empty", "nothing", "tiles/0/", "none/../tiles"};
    static const int flags[] = {O_RDWR | O_CREAT, O_WRONLY | O_CREAT | O_TRUNC, O_RDWR | O_CREAT | O_EXCL, O_RDWR | O_APPEND, O_RDONLY};
    static const long sizes[] = {0, 1, 255, 4096, 4097, 70000, 1 << 20, (2 << 20) + 5};
    static int descriptors[4] = {-1, -1, -1, -1};
    const char *scratch = CHOOSE(scratch_paths), *other = CHOOSE(scratch_paths), *path = rand() % 2 ? scratch : CHOOSE(data_paths);
    int *descriptor = &CHOOSE(descriptors), operation = rand() % 16;
    long size = CHOOSE(sizes), offset = CHOOSE(sizes);
    struct stat status = {0};
    printf("%s %s %s %ld %ld: ", scratch, other, path, size, offset);
    fstat(*descriptor, &status);
    switch (operation) {
    case 0 ... 1: close(*descriptor), *descriptor = REPORT(open(scratch, CHOOSE(flags), 0666)); break;
    case 2: close(*descriptor), *descriptor = REPORT(open(path, rand() % 4 ? O_RDONLY : O_DIRECTORY)); break;
    case 3: REPORT(write(*descriptor, buffer + rand() % 999, size)); break;
    case 4: REPORT(pwrite(*descriptor, buffer, size, offset + (5 << 20) * (rand() % 2))); break;
    case 5: print_checksum(buffer, REPORT(read(*descriptor, buffer, size))); break;
    case 6: print_checksum(buffer, REPORT(pread(*descriptor, buffer, size, rand() % (status.st_size + 1)))); break;
    case 7: REPORT(ftruncate(*descriptor, size)); break;
    case 8: print_status(REPORT(stat(path, &status)), &status), print_status(REPORT(fstat(*descriptor, &status)), &status); break;
    case 9: REPORT(mkdir(scratch, 0777)), REPORT(access(path, R_OK)); break;
    case 10: rand() % 2 ? REPORT(unlink(scratch)) : REPORT(rmdir(scratch)); break;
    case 11: stat(scratch, &status) || S_ISDIR(status.st_mode) || REPORT(rename(scratch, other)); break;
    case 12: list_directory(path); break;
    case 13: print_status(REPORT(fstatat(*descriptor, rand() % 2 ? "0" : "b", &status, 0)), &status), REPORT(flock(*descriptor, LOCK_SH)); break;
    case 14: {
        int root = open(".", O_RDONLY), length = strlen(getcwd(buffer, 999));
        if (REPORT(chdir(path)) == 0)
            printf("%s\n", getcwd(buffer, 999) + length + (buffer[length] == '/')), list_directory(".");
        REPORT(fchdir(root)), close(root);
        memset(buffer, 1, 999);
        break;
    }
    default: {
        int file = open("tiles/large", O_RDONLY);
        char *bytes = mmap(NULL, size + 1, PROT_READ, MAP_SHARED, file, offset % 9000 & -4096);
        print_checksum(bytes, size), REPORT(munmap(bytes, size + 1)), close(file);
    }
    }
}

static void run_command(const char *command, const char *operand) {
    struct stat status;
    if (!strcmp(command, "random")) {
        srand(atoi(operand));
        for (size_t index = 0; index < sizeof buffer; index++)
            buffer[index] = index % 251;
        for (int index = 0; index < 400; index++)
            call_at_random();
        FILE *file = tmpfile();
        printf("%d %o\n", sched_getcpu() >= 0 && fputc(7, file) && !fseek(file, 0, SEEK_SET) && fgetc(file) == 7, umask(022) & 0);
    } else if (!strcmp(command, "print")) {
        printf("[%s]", operand);
    } else if (!strcmp(command, "variable")) {
        printf("[%s]", getenv(operand) ?: "unset");
    } else if (!strcmp(command, "read") || !strcmp(command, "open_and_read")) {
        int file = open(operand, *command == 'o' ? O_RDWR | O_CREAT : O_RDONLY, 0666);
        printf("[%.*s]", (int)(file < 0 ? 0 : read(file, buffer, 100)), buffer);
    } else if (!strcmp(command, "map")) {
        int file = open(operand, O_RDONLY);
        fstat(file, &status);
        printf("[%d]", ((char *)mmap(NULL, status.st_size, PROT_READ, MAP_PRIVATE, file, 0))[status.st_size]);
    } else if (!strcmp(command, "write")) {
        write(creat(operand, 0666), operand, strlen(operand));
    } else if (!strcmp(command, "fill")) {
        for (int file = creat("large", 0666), count = atoi(operand); count--;)
            write(file, buffer, 1 << 20);
    } else if (!strcmp(command, "stat")) {
        stat(operand, &status);
    } else if (!strcmp(command, "mkdir")) {
        mkdir(operand, 0777);
    } else if (!strcmp(command, "remove")) {
        remove(operand);
    } else if (!strcmp(command, "pay")) {
        fputs(operand, fopen("payout_minor_units", "w"));
    } else if (!strcmp(command, "pay_7_in_mode")) {
        fputs("7", fopen("payout_minor_units", operand));
    } else if (!strcmp(command, "open_restart_in_mode")) {
        fopen("restart", operand);
    } else if (!strcmp(command, "abandon")) {
        /* The C library has not flushed the last of these bytes. */
        for (FILE *file = fopen(operand, "w"); ftell(file) < 5000;)
            fputc('x', file);
        _exit(0);
    } else if (!strcmp(command, "size")) {
        printf("[%ld]", stat(operand, &status) ?: status.st_size);
    } else if (!strcmp(command, "temporary")) {
        printf("[%d]", mkstemp(strdup(operand)));
    } else if (!strcmp(command, "dirty")) {
        /* Reports whether the memory is fresh, and then changes it. */
        char *heap = calloc(1, 20 << 20);
        printf("[%d]", initialized + zeroed[(1 << 20) - 1] + zeroed[9] + !!memchr(heap, 9, 20 << 20));
        memset(zeroed, 9, sizeof zeroed), initialized++, memset(heap, 9, 20 << 20);
        __asm__ volatile("" : : "r"(heap) : "memory");
    } else {
        exit(atoi(operand));
    }
}

/* The build with -DROUTINE runs the commands after "then", and the other those before it. */
int main(int argument_count, char **arguments) {
    int is_selected = 1;
#ifdef ROUTINE
    is_selected = 0;
#endif
    for (int index = 1; index < argument_count; index++) {
        if (!strcmp(arguments[index], "then"))
            is_selected = !is_selected;
        else if (index++, is_selected)
            run_command(arguments[index - 1], arguments[index]);
    }
}
