/* A model that logs to standard output and keeps its result in the buffer of gerdt.h. */
#include "gerdt.h"

#include <stdio.h>
#include <string.h>

int main(void) {
    puts("flushed log");
    fflush(stdout);
    puts("buffered log");
    memcpy(gerdt_get_result_buffer(), "ab", 2);
    gerdt_set_result_length(4);
    puts("last log");
    return 0;
}
