/* The C part of arithmetic.f90. */
int convert_to_char(int code) { return (char)code; }
