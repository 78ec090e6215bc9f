/* The C part of arithmetic.f90. */
int convert_to_char(int code) { return (char)code; }

int widen_char(char byte) { return byte; }
