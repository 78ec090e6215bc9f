/* The values of FP_ILOGB0 and FP_ILOGBNAN on x86-64, which ilogb.c returns. */
#define __FP_LOGB0_IS_MIN 1
#define __FP_LOGBNAN_IS_MIN 1
