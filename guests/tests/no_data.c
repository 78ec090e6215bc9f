/* Has the SDK's checks of the data file, but neither reads that file nor pays. */
#include <stdio.h>
#include <sys/mman.h>

int main(void) {
    volatile long *value = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long optional_value;
    fscanf(stdin, "%*s %ld", &optional_value);
    return *value;
}
