/* RISC-V cannot trap on floating-point exceptions. With glibc's stubs, a model built with -ffpe-trap would carry on
 * where its native build stops. */
#include <stdlib.h>
#include <unistd.h>

int feenableexcept(int exceptions) {
    static const char message[] = "gerdt: floating-point traps (feenableexcept, -ffpe-trap) are unsupported\n";
    if (exceptions) {
        write(STDERR_FILENO, message, sizeof message - 1);
        abort();
    }
    return 0;
}

int fedisableexcept(__attribute__((unused)) int exceptions) { return 0; }

int fegetexcept(void) { return 0; }
