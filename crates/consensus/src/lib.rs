//! Block ordering with commonware Simplex.
