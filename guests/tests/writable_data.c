/* Input: "METHOD INDEX". Prints the element at INDEX of a writable mapping of the data file. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>

void clear_element(double *elements, long index);
double get_element(const double *element);

struct site {
    unsigned depth : 12, is_last : 1;
};

int main(void) {
    char method[32];
    long index;
    struct stat status;
    int descriptor = fileno(fopen("data", "r"));
    if (scanf("%31s %ld", method, &index) != 2 || fstat(descriptor, &status))
        return 1;
    long byte_count = status.st_size, count = byte_count / sizeof(double);
    double *volatile copy = calloc(100000, sizeof(double));
    double *elements = mmap(NULL, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE, descriptor, 0);
    if (!strcmp(method, "update"))
        for (long position = 0; position <= index; position++)
            elements[position] = 6 - elements[position];
    if (!strcmp(method, "second")) {
        /* The first byte of `elements` follows the last page of this mapping. */
        mmap(NULL, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE, descriptor, 0);
        *(volatile char *)elements;
    }
    if (!strcmp(method, "sentinel"))
        elements[count] = 0;
    if (!strcmp(method, "call"))
        clear_element(elements, count);
    if (!strcmp(method, "memset"))
        memset(elements + 1, 0, byte_count);
    if (!strcmp(method, "explicit_bzero"))
        explicit_bzero(elements + 1, byte_count);
    if (!strcmp(method, "bit_field")) {
        struct site *sentinel = (struct site *)&elements[count];
        sentinel->depth = 0;
        sentinel->is_last = 1;
        return printf("%d", ((volatile struct site *)sentinel)->depth) < 0;
    }
    if (!strcmp(method, "argument"))
        return printf("%.0f", get_element(&elements[index])) < 0;
    if (!strcmp(method, "copy")) {
        memcpy(copy, elements, (index + 1) * sizeof(double));
        elements = copy;
    }
    if (!strcmp(method, "sscanf"))
        sscanf("0", "%lf", &elements[count]);
    if (!strcmp(method, "sprintf"))
        sprintf((char *)&elements[count] - 1, "%ld", index);
    if (!strcmp(method, "reuse")) {
        munmap(elements, byte_count);
        elements = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    }
    printf("%.0f", strcmp(method, "terminator") ? elements[index] : ((char *)elements)[byte_count]);
}
