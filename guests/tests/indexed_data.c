/* Input: "INDEX". Pays the element at INDEX of the data file. */
#include "gerdt.h"

#include <stdlib.h>

int main(void) { gerdt_set_payout(((const int64_t *)gerdt_get_data())[atol(gerdt_get_input())]); }
