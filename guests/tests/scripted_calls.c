/* Executes the lines of its input, each an operation with two paths and three numbers, and logs one line for each.
 * The build with -DROUTINE executes those after the operation `then`, and the other those before it.
 * A path that starts with @ is absolute, and continues the initial working directory.
 * One that starts with % continues a directory outside it, which is in /tmp unless SCRATCH_DIRECTORY names another. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SLOT_COUNT 4
#define PATH_BYTES 512
#define MAPPING_BYTES (1 << 20)
#define LOG(...) fprintf(stderr, __VA_ARGS__)
#define IS(name) !strcmp(operation, name)

static char buffer[1 << 20], root[PATH_BYTES];
static int descriptors[SLOT_COUNT] = {-1, -1, -1, -1};
/* An unmapped range stays here until the next mmap(), so that it can be unmapped again. */
static struct { char *bytes; int is_mapped; } mappings[SLOT_COUNT];

static long report(long result) {
    LOG(" %ld%s", result, result < 0 ? strerrorname_np(errno) : "");
    return result;
}

static void log_checksum(const volatile char *bytes, long count) {
    unsigned long checksum = 0;
    for (long index = 0; index < count; index++)
        checksum = checksum * 31 + (unsigned char)bytes[index];
    LOG(" %lx", checksum);
}

static void log_status(int result, const struct stat *status) {
    if (report(result) == 0)
        LOG(" %o %ld", status->st_mode & S_IFMT, S_ISREG(status->st_mode) ? status->st_size : 0);
}

static long get_file_size(int descriptor) {
    struct stat status;
    return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : -1;
}

/* `detail` is 1 to compare each entry's inode with that of stat(), and 2 to call stat() on .. as well. */
static void list_directory(const char *path, int detail) {
    struct dirent **entries;
    for (int index = 0, count = report(scandir(path, &entries, NULL, alphasort)); index < count; index++) {
        char entry_path[2 * PATH_BYTES];
        struct stat status;
        const struct dirent *entry = entries[index];
        LOG(" %s:%d", entry->d_name, entry->d_type);
        sprintf(entry_path, "%s/%s", path, entry->d_name);
        if (detail > !strcmp(entry->d_name, ".."))
            LOG(":%d", stat(entry_path, &status) ?: status.st_ino == entry->d_ino);
    }
}

static void write_file(const char *path, const char *bytes, long count) {
    int descriptor = creat(path, 0666);
    if (report(descriptor) >= 0)
        report(write(descriptor, bytes, count)), close(descriptor);
}

static void read_file(const char *path) {
    int descriptor = open(path, O_RDONLY);
    if (report(descriptor) >= 0)
        log_checksum(buffer, report(read(descriptor, buffer, sizeof buffer))), close(descriptor);
}

static long get_modification_time(const char *path) {
    struct stat status;
    return stat(path, &status) || !S_ISREG(status.st_mode) ? -1 : status.st_mtim.tv_sec * 1000000000 + status.st_mtim.tv_nsec;
}

/* The sleep exceeds a tick of Linux's clock for files. */
static void rewrite_file(const char *path, const char *other_path) {
    long old_time = get_modification_time(path), other_time = get_modification_time(other_path);
    if (old_time < 0)
        return;
    usleep(11000);
    write_file(path, buffer, 1);
    long new_time = get_modification_time(path);
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    LOG(" %d %d %d", new_time > old_time, new_time > other_time, now.tv_sec >= new_time / 1000000000);
}

/* Copies between two different regular files. */
static void copy_file(const char *path, const char *other_path, long size, int choice) {
    int source = open(other_path, O_RDONLY), target = open(path, O_WRONLY | O_CREAT | (choice % 5 ? 0 : O_APPEND), 0666);
    struct stat source_status, target_status;
    off_t offset = get_file_size(source) / 2, *start = choice % 3 ? NULL : &offset;
    if (get_file_size(source) >= 0 && !fstat(source, &source_status) && !fstat(target, &target_status) && source_status.st_ino != target_status.st_ino) {
        report(choice % 2 ? sendfile(target, source, start, size) : copy_file_range(source, start, target, NULL, size, 0));
        LOG(" %ld %ld", offset, lseek(source, 0, SEEK_CUR));
    }
    close(source), close(target);
}

static void log_extended_status(const char *path) {
    struct statx status;
    if (report(statx(AT_FDCWD, path, 0, STATX_BASIC_STATS, &status)) == 0)
        LOG(" %o %llu", status.stx_mode, S_ISREG(status.stx_mode) ? status.stx_size : 0);
}

static void forget_unmapped_ranges(void) {
    for (int slot = 0; slot < SLOT_COUNT; slot++)
        mappings[slot].bytes = mappings[slot].is_mapped ? mappings[slot].bytes : NULL;
}

/* No other function has a frame that reaches the lower half of this one. */
static __attribute__((noinline)) void use_stack(int value) {
    char bytes[512 << 10];
    __asm__ volatile("" : : "r"(bytes) : "memory");
    log_checksum(bytes, 4096);
    memset(bytes, value, sizeof bytes / 2);
    __asm__ volatile("" : : "r"(bytes) : "memory");
}

static void execute_operation(const char *operation, const char *path, const char *other_path, int slot, long size, int choice) {
    static const int flags[] = {O_RDWR | O_CREAT, O_WRONLY | O_CREAT | O_TRUNC, O_RDWR | O_CREAT | O_EXCL, O_RDWR | O_APPEND};
    static const int modes[] = {0666, 0600, 0777};
    int *descriptor = &descriptors[slot], length;
    long file_size = get_file_size(*descriptor), offset = file_size < 0 ? 0 : size % (file_size + 1);
    struct iovec vectors[] = {{buffer, size / 3}, {buffer + size / 3, size - size / 3}};
    struct pollfd request = {*descriptor, POLLIN | POLLOUT, 0};
    struct stat status;
    char text[PATH_BYTES];
    if (IS("open")) close(*descriptor), *descriptor = report(open(path, choice % 4 ? O_RDONLY : O_DIRECTORY));
    else if (IS("create")) close(*descriptor), *descriptor = report(open(path, flags[choice % 4], modes[choice % 3]));
    else if (IS("dup")) close(*descriptor), *descriptor = report(dup(descriptors[(slot + 1) % SLOT_COUNT]));
    else if (IS("dup3") && *descriptor >= 0) report(dup3(descriptors[choice % SLOT_COUNT], *descriptor, O_CLOEXEC));
    else if (IS("fcntl")) report(fcntl(*descriptor, F_GETFD)), LOG(" %d", fcntl(*descriptor, F_GETFL) & (O_ACCMODE | O_APPEND));
    else if (IS("read")) log_checksum(buffer, report(choice % 2 ? read(*descriptor, buffer, size) : readv(*descriptor, vectors, 2)));
    else if (IS("pread")) log_checksum(buffer, report(pread(*descriptor, buffer, size, offset)));
    else if (IS("write")) report(choice % 2 ? write(*descriptor, buffer + choice, size) : writev(*descriptor, vectors, 2));
    else if (IS("pwrite")) report(pwrite(*descriptor, buffer, size, choice * 100));
    else if (IS("lseek") && file_size >= 0) report(choice % 2 ? lseek(*descriptor, offset, SEEK_SET) : lseek(*descriptor, -offset, SEEK_END));
    else if (IS("ioctl") && file_size >= 0) report(ioctl(*descriptor, FIONREAD, &length)), LOG(" %d %d", length, isatty(*descriptor));
    else if (IS("poll")) report(poll(&request, 1, 0)), report(fsync(*descriptor)), report(flock(*descriptor, LOCK_SH));
    else if (IS("ftruncate")) report(ftruncate(*descriptor, size));
    else if (IS("truncate")) report(truncate(path, size));
    else if (IS("fstat")) log_status(fstat(*descriptor, &status), &status);
    else if (IS("stat")) log_status(choice % 3 || *path == '/' ? stat(path, &status) : fstatat(*descriptor, path, &status, 0), &status);
    else if (IS("mode")) LOG(" %o", stat(path, &status) ? 0 : status.st_mode);
    else if (IS("chmod")) report(stat(path, &status) ?: S_ISDIR(status.st_mode) ?: chmod(path, modes[choice % 3]));
    else if (IS("mtime")) LOG(" %d", stat(path, &status) ?: S_ISREG(status.st_mode) && status.st_mtime > 0);
    else if (IS("access")) report(access(path, choice % 8));
    else if (IS("readlink")) report(readlink(path, text, sizeof text));
    else if (IS("mkdir")) report(mkdir(path, 0777));
    else if (IS("remove")) report(choice % 2 ? unlink(path) : rmdir(path));
    else if (IS("rename")) report(stat(path, &status) ?: S_ISDIR(status.st_mode) ?: rename(path, other_path));
    else if (IS("list")) list_directory(path, 0);
    else if (IS("list_inodes")) list_directory(path, 1);
    else if (IS("list_parent")) list_directory(path, 2);
    else if (IS("chdir")) report(chdir(path)), LOG(" %s", getcwd(text, sizeof text) ? text + strlen(root) + (text[strlen(root)] == '/') : "?");
    else if (IS("write_file")) write_file(path, buffer + choice, size);
    else if (IS("rewrite")) rewrite_file(path, other_path);
    else if (IS("copy")) copy_file(path, other_path, size, choice);
    else if (IS("statx")) log_extended_status(path);
    else if (IS("read_file")) read_file(path);
    else if (IS("tmpfile")) report(fclose(tmpfile()));
    else if (IS("pay")) write_file("payout_minor_units", text, sprintf(text, "%d", choice + 1));
    else if (IS("pay_atomically")) write_file("draft", text, sprintf(text, "%d", choice + 1)), report(rename("draft", "payout_minor_units"));
    else if (IS("stack")) use_stack(choice | 1);
    else if (IS("map_half") || IS("map_most")) log_checksum(calloc(IS("map_half") ? 32 : 60, 1 << 20), 4096);
    else if (IS("map") && !mappings[slot].is_mapped) {
        forget_unmapped_ranges();
        char *bytes = mmap(NULL, MAPPING_BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        log_checksum(bytes + MAPPING_BYTES - 4096, 4096), memset(bytes, choice, MAPPING_BYTES);
        report(madvise(bytes, 4096, MADV_DONTNEED)), log_checksum(bytes, 8192);
        mappings[slot].bytes = bytes, mappings[slot].is_mapped = 1;
    } else if (IS("unmap") && mappings[slot].bytes) {
        report(munmap(mappings[slot].bytes, MAPPING_BYTES)), mappings[slot].is_mapped = 0;
    } else if (IS("map_file") && file_size > 0 && (fcntl(*descriptor, F_GETFL) & O_ACCMODE) != O_WRONLY) {
        forget_unmapped_ranges();
        char *bytes = mmap(NULL, file_size, PROT_READ, choice % 2 ? MAP_SHARED : MAP_PRIVATE, *descriptor, 0);
        report(madvise(bytes, file_size, MADV_DONTNEED)), log_checksum(bytes, file_size), report(munmap(bytes, file_size));
    }
}

static const char *expand_path(const char *path, char *absolute_path) {
    const char *scratch_directory = getenv("SCRATCH_DIRECTORY") ?: "/tmp/scratch";
    if (*path == '%')
        mkdir(scratch_directory, 0777);
    else if (*path != '@')
        return path;
    sprintf(absolute_path, "%s/%s", *path == '%' ? scratch_directory : root, path + 1);
    return absolute_path;
}

int main(void) {
    char operation[32], paths[2][PATH_BYTES], absolute_paths[2][2 * PATH_BYTES];
    int is_selected = 1, slot, choice;
#ifdef ROUTINE
    is_selected = 0;
#endif
    umask(022);
    if (!strcmp(getcwd(root, sizeof root), "/"))
        *root = 0;
    for (size_t index = 0; index < sizeof buffer; index++)
        buffer[index] = index % 251;
    for (long size; scanf("%31s %511s %511s %d %ld %d", operation, paths[0], paths[1], &slot, &size, &choice) == 6;) {
        if (IS("then")) {
            is_selected = !is_selected;
        } else if (is_selected) {
            LOG("%s %s:", operation, paths[0]);
            execute_operation(operation, expand_path(paths[0], absolute_paths[0]), expand_path(paths[1], absolute_paths[1]), slot, size, choice);
            LOG("\n");
        }
    }
}
