/* With the mode `m`, glibc maps a file and learns its end without a read, so the machine could not fail a job that reads
 * past it. The mode changes nothing else, and these wrappers remove it. */
#include <stdio.h>

/* glibc looks at no more than 7 letters, and a longer mode continues with ,ccs= and a name. */
#define MAX_MODE_BYTES 64

FILE *__real__IO_file_fopen(FILE *stream, const char *path, const char *mode, int has_32_bit_offsets);
FILE *__real_fdopen(int descriptor, const char *mode);

static const char *remove_mapping_mode(const char *mode, char copy[MAX_MODE_BYTES]) {
    int is_suffix = 0;
    for (int index = 0; index < MAX_MODE_BYTES; index++) {
        is_suffix |= mode[index] == ',';
        if (!(copy[index] = index && mode[index] == 'm' && !is_suffix ? 'b' : mode[index]))
            return copy;
    }
    return mode;
}

/* fopen() and freopen() call this. */
FILE *__wrap__IO_file_fopen(FILE *stream, const char *path, const char *mode, int has_32_bit_offsets) {
    char copy[MAX_MODE_BYTES];
    return __real__IO_file_fopen(stream, path, remove_mapping_mode(mode, copy), has_32_bit_offsets);
}

FILE *__wrap_fdopen(int descriptor, const char *mode) {
    char copy[MAX_MODE_BYTES];
    return __real_fdopen(descriptor, remove_mapping_mode(mode, copy));
}
