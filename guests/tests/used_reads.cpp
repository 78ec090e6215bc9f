// Input: "METHOD CAPACITY". Prints the sum of the data file's elements, whose count is the result of a read.
#include <cstdio>
#include <cstring>

static double values[1000];

// Both instantiations call fread at the same source location.
template <bool returns_count> long read_values(FILE *file, long capacity) {
    long count = fread(values, sizeof *values, capacity, file);
    if constexpr (returns_count)
        return count;
    return 0;
}

int main() {
    char method[32];
    long capacity;
    scanf("%31s %ld", method, &capacity);
    FILE *file = fopen("data", "r");
    double sum = 0;
    if (!strcmp(method, "simd")) {
        size_t count = fread(values, sizeof *values, capacity, file);
#pragma omp simd reduction(+ : sum)
        for (size_t index = 0; index < count; index++)
            sum += values[index];
    }
    if (!strcmp(method, "for")) {
        int count = fread(values, sizeof *values, capacity, file);
#pragma omp for
        for (int index = 0; index < count; index++)
            sum += values[index];
    }
    if (!strcmp(method, "template")) {
        read_values<false>(file, 0);
        for (long index = read_values<true>(file, capacity); index--;)
            sum += values[index];
    }
    printf("%g", sum);
}
