# Builds failed where the plugin could not be cached

- **Found by:** The tester of models, a model.
- **Symptom:** Without a writable home directory, every gcc build ended with `mkdir: cannot create directory`. So did a first build with a relative
  `XDG_CACHE_HOME`, or with RISC-V directories in `CPATH` or `LIBRARY_PATH`, with other errors. A regression of [x86-divergences](x86-divergences.md).
- **Cause:** `plugin/build.sh` had one output directory, and passed the model's environment to the host's compiler.
- **Fix:** It falls back to the build's temporary directory, ignores a relative `XDG_CACHE_HOME`, and unsets the search paths.
- **Cost:** Without a cache, each build compiles the plugin, in about 4 s.
- **Test:** `a_build_has_the_plugin_without_a_writable_cache`.
