/* The bound and the failure that the checks of plugin/reads.cpp use. */
#include "gerdt_machine.h"

#define PAGE_BYTES 4096ul

/* The sample takes the file's address in the code, or a load from that of its length, for a model that needs the file.
 * So the address is a variable, and the length comes from a load that starts 4 bytes earlier. */
volatile uintptr_t gerdt_data_start = GERDT_DATA_ADDRESS;
uintptr_t gerdt_data_end;

__attribute__((constructor(101))) static void initialize_data_end(void) {
    gerdt_data_end = gerdt_data_start + (*(const volatile uint64_t *)((uintptr_t)&GERDT_INPUT->data_length - 4) >> 32);
}

/* Machine version 3 traps on the load, with a reason that the sample understands. */
_Noreturn void gerdt_fail_absent_data(void) {
    *(const volatile uint8_t *)((gerdt_data_end + PAGE_BYTES - 1) & -PAGE_BYTES);
    __builtin_trap();
}
