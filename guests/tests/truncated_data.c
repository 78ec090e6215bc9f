/* Input: "METHOD INDEX". Prints the element at INDEX of the data file. */
#include "gerdt.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

struct pair {
    double values[2];
};

static double values[1000];
static char text[8000];
static int16_t grid[10][200];
struct pair *global_pairs = (struct pair *)values;

double get_element(const double *elements, long index);

__attribute__((noipa)) static double get_second(struct pair pair) { return pair.values[1]; }

/* Optimization removes the last comparison, which changes nothing. */
static void read_optional_values(FILE *file, long count) {
    for (long position = 0; position < count; position++)
        if (fscanf(file, "%lf", &values[position]) != 1)
            return;
    if (fscanf(file, "%lf", &values[count]) != 1)
        return;
}

static double read_element(const char *method, long index) {
    FILE *file = fopen("data", "r");
    const double *elements = gerdt_get_data();
    size_t byte_count = (index + 1) * sizeof *values;
    if (!strcmp(method, "load"))
        return elements[index];
    if (!strcmp(method, "fixed_address"))
        return get_element((const double *)GERDT_DATA_ADDRESS, index);
    if (!strcmp(method, "unaligned_copy"))
        return *(const char *)memcpy((char *)values + 1, elements, index);
    if (!strcmp(method, "mmap"))
        return get_element(mmap(NULL, sizeof values, PROT_READ, MAP_PRIVATE, fileno(file), 0), index);
    if (!strcmp(method, "exact_mmap"))
        return get_element(mmap(NULL, gerdt_get_data_length(), PROT_READ, MAP_SHARED, fileno(file), 0), index);
    if (!strcmp(method, "writable"))
        return get_element(mmap(NULL, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE, fileno(file), 0), index);
    if (!strcmp(method, "struct"))
        return get_second(*(const struct pair *)(elements + index - 1));
    if (!strcmp(method, "loop")) {
        double sum = 0;
        for (long position = 0; position <= index; position++)
            sum += elements[position];
        return sum / (index + 1);
    }
    if (!strcmp(method, "terminator")) {
        const volatile char *end = gerdt_get_data();
        while (*end)
            end++;
        return end[-1] - '0';
    }
    if (!strcmp(method, "memcpy"))
        memcpy(values, elements, byte_count);
    if (!strcmp(method, "fread"))
        fread(values, sizeof *values, index + 1, file);
    if (!strcmp(method, "records")) {
        struct pair *pairs = (struct pair *)values;
        fread(pairs, sizeof *pairs, index / 2 + 1, file);
    }
    if (!strcmp(method, "mixed_records")) {
        static struct { float elevation; char zone[4]; } cells[1000];
        fread(cells, sizeof *cells, index + 1, file);
    }
    if (!strcmp(method, "unions")) {
        static union { double elevation; long bits; } cells[1000];
        fread(cells, sizeof *cells, index + 1, file);
    }
    if (!strcmp(method, "untyped"))
        fread(malloc(byte_count), sizeof *values, index + 1, file);
    if (!strcmp(method, "rows"))
        fread(grid, sizeof grid[0], 10, file);
    if (!strcmp(method, "variable_rows"))
        fread(grid, index * sizeof **grid, 10, file);
    if (!strcmp(method, "grid"))
        fread(grid, sizeof grid, 1, file);
    if (!strcmp(method, "global_fread"))
        fread(global_pairs, 1, 4000, file);
    if (!strcmp(method, "global_read"))
        read(fileno(file), global_pairs, 4000);
    if (!strcmp(method, "offset_read"))
        read(fileno(file), global_pairs + index, 4000);
    if (!strcmp(method, "untyped_text")) {
        void *buffer = calloc(8, 1);
        fread(buffer, 8, 1, file);
        return atof(buffer);
    }
    if (!strcmp(method, "header_block_text")) {
        fread((char *)(global_pairs + 1), 4096, 1, file);
        return atof((char *)(global_pairs + 1));
    }
    if (!strcmp(method, "header_text")) {
        struct pair *header = calloc(1, sizeof *header + 4096);
        fread((char *)(header + 1), 1, 4095, file);
        return atof((char *)(header + 1));
    }
    if (!strcmp(method, "aligned_text")) {
        static uint64_t storage[512];
        read(fileno(file), (char *)storage, sizeof storage - 1);
        return atof((char *)storage);
    }
    if (!strcmp(method, "real_text")) {
        fread((char *)values, 1, sizeof values - 1, file);
        return atof((char *)values);
    }
    if (!strcmp(method, "block_text")) {
        void *blocks = calloc(512, 8);
        fread(blocks, 512, 7, file);
        return atof(blocks);
    }
    if (!strcmp(method, "bytes")) {
        fread(text, 1, index + 1, file);
        return text[index];
    }
    if (!strcmp(method, "unused")) {
        int count = fread(values, sizeof *values, index + 1, file);
        (void)count;
    }
    if (!strcmp(method, "optional"))
        read_optional_values(file, index);
    if (!strcmp(method, "read"))
        read(fileno(file), values, byte_count);
    if (!strcmp(method, "pread"))
        pread(fileno(file), values, byte_count, 0);
    if (!strcmp(method, "count"))
        return values[fread(values, sizeof *values, 1000, file) - 1];
    if (!strcmp(method, "text")) {
        fread(text, 1, sizeof text - 1, file);
        return atof(strrchr(text, '\n'));
    }
    for (long position = 0; position <= index; position++) {
        if (!strcmp(method, "fscanf")) {
            fscanf(file, "%lf", &values[position]);
            fscanf(file, "%*[^]%\n]");
        }
        if (!strcmp(method, "fgets")) {
            fgets(text, sizeof text, file);
            values[position] = atof(text);
        }
    }
#ifdef CALLS_FEOF
    if (feof(file))
        return -1;
#endif
    return values[index];
}

int main(void) {
    char method[32];
    long index, optional_offset = 0;
    scanf("%31s %ld", method, &index);
    fscanf(stdin, "%ld", &optional_offset);
    printf("%g", read_element(method, index + optional_offset));
}
