/* The C part of arithmetic.f90. */
int convert_to_char(int code) { return (char)code; }

int widen_char(char byte) { return byte; }

int widen_unsigned_char(unsigned char byte) { return byte; }

int widen_unsigned_short(unsigned short value) { return value; }

char narrow_to_char(int code) { return code; }

int call_with_char(int (*callback)(char), int code) { return callback(code); }

/* gcc folds the uses of this parameter by its definition. */
long scale_short(short value) { return value % 10 ? 8L << value / 10 : value; }
