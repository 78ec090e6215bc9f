/* What plugin/packs.cpp calls to carry an element's validity through Fortran's pack. */
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

/* gfortran's descriptor of an array of rank 1. */
struct descriptor {
    const char *data;
    size_t offset, type[2];
    ptrdiff_t span, stride, lower_bound, upper_bound;
};

static const uint64_t INVALID_ELEMENT = 0xd1b54a32d192ed83;
/* A valid element may have the marker's bits, so they count only after an invalid one. */
static bool has_invalid_elements;

uint64_t gerdt_mark_element(uint64_t bits, bool is_valid) {
    if (is_valid)
        return bits;
    has_invalid_elements = true;
    return INVALID_ELEMENT;
}

void gerdt_check_elements(const struct descriptor *array, ptrdiff_t element_bytes) {
    for (ptrdiff_t index = 0; has_invalid_elements && index <= array->upper_bound - array->lower_bound; index++)
        if (!memcmp(array->data + index * array->stride * element_bytes, &INVALID_ELEMENT, element_bytes))
            __builtin_trap();
}
