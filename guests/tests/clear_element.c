void clear_element(double *elements, long index) { elements[index] = 0; }
double get_element(const double *element) { return *element; }
