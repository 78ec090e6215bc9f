/* With -DLIBRARY, it defines a function that has the name of the C library's div. Otherwise it prints its result. */
#include <stdio.h>

double div(int left, int right);

#ifdef LIBRARY
double div(int left, int right) { return left + right + 0.5; }
#else
int main(void) { printf("%.1f", div(7, 2)); }
#endif
