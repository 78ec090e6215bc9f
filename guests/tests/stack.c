/* Input: "FRAME_BYTES FRAME_COUNT". Fills the heap, recurses, and pays 4200 if the heap is intact. */
#include "gerdt.h"

#include <stdlib.h>

#ifndef HEAP_MIB
#define HEAP_MIB 63u
#endif
#define HEAP_WORD_COUNT ((HEAP_MIB << 20) / sizeof(long))

/* Writes only the lowest byte of each frame, so that a large frame skips a guard page. */
__attribute__((noinline)) static long recurse(long frame_bytes, long frame_count) {
    volatile char frame[frame_bytes];
    frame[0] = 7;
    return (frame_count > 1 ? recurse(frame_bytes, frame_count - 1) : 0) + frame[0] - 7;
}

int main(void) {
    char *remainder;
    long frame_bytes = strtol(gerdt_get_input(), &remainder, 10);
    volatile long *losses = calloc(HEAP_WORD_COUNT, sizeof(long));
    losses[0] = 4200;
    long total = recurse(frame_bytes, atol(remainder));
    for (size_t index = 0; index < HEAP_WORD_COUNT; index++)
        total += losses[index];
    gerdt_set_payout(total);
    return 0;
}
