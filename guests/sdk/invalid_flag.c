/* These functions restore exception flags with `csrs`, which the machine takes for a NaN if it names the invalid flag.
 * A saturating conversion sets that flag too, so the wrappers restore it with a write. */
#include <fenv.h>

/* A model in another language has no libgfortran. */
__attribute__((weak)) void __real__gfortran_ieee_procedure_exit(void *state);
int __real_feupdateenv(const fenv_t *environment);

static unsigned read_flags(void) {
    unsigned flags;
    __asm__ volatile("frflags %0" : "=r"(flags));
    return flags;
}

static void write_flags(unsigned flags) { __asm__ volatile("fsflags %0" : : "r"(flags)); }

/* Returns the invalid flag, and clears it. */
static unsigned take_invalid_flag(void) {
    unsigned flags = read_flags();
    write_flags(flags & ~FE_INVALID);
    return flags & FE_INVALID;
}

/* This ends each procedure that uses ieee_arithmetic or ieee_exceptions. */
void __wrap__gfortran_ieee_procedure_exit(void *state) {
    unsigned invalid_flag = take_invalid_flag();
    __real__gfortran_ieee_procedure_exit(state);
    write_flags(read_flags() | invalid_flag);
}

int __wrap_feupdateenv(const fenv_t *environment) {
    unsigned invalid_flag = take_invalid_flag();
    int result = __real_feupdateenv(environment);
    write_flags(read_flags() | invalid_flag);
    return result;
}

int __wrap_fesetexceptflag(const fexcept_t *flags, int exceptions) {
    write_flags((read_flags() & ~exceptions) | (*flags & exceptions));
    return 0;
}
