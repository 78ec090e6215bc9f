# A Fortran model with `-fopenmp` failed at its exit

- **Found by:** The tester of models, a model, as a lead.
- **Symptom:** Every job failed with `pc is misaligned or outside the code range`.
- **Cause:** libgfortran refers to the thread library weakly, and uses all of it once a part is linked. A static link with libgomp left
  `pthread_mutex_destroy` at address 0.
- **Fix:** `gerdt-fortran` links the mutex and condition functions. OpenMP runs with one thread.
- **Test:** `a_fortran_model_with_openmp_runs_on_one_processor`.
