/* A part of truncated_data.c that receives a pointer to the data file. */
double get_element(const double *elements, long index) { return elements[index]; }
