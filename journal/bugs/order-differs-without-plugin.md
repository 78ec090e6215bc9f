# A gcc build without the plugin evaluated operands in another order

- **Found by:** The tester of models, a model. A remainder of [sanitizer-reorders-operands](sanitizer-reorders-operands.md).
- **Symptom:** `f(read(), read())` and `read() - (long)read_real()` ran in another order than on x86-64.
- **Cause:** The SDK omitted its plugin for `--machine 1`, and after a warning if the plugin's packages were absent. It then checked casts with gcc's sanitizer.
- **Fix:** Every gcc build has the plugin. Debian's compiler for machine version 1 includes the headers for it. An error names any missing package.
- **Cost:** The SDK needs `g++` and the plugin's headers, which release 0.4.0 did not.
- **Tests:** `the_check_of_a_cast_keeps_the_order_of_operands_on_machine_version_1`, `a_build_without_the_headers_of_the_plugin_fails_and_names_the_package`.
