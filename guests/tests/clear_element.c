void clear_element(double *elements, long index) { elements[index] = 0; }
