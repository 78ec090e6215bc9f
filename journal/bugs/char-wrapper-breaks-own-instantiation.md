# The `char` wrapper called the model's own instantiation

**Found by** a model that tested the machine. With one file of C++20 and one of C++17, `rfind('\xa7')` found nothing, and the job paid 120,000.00 for 15,000.00.

**Cause.** `--wrap` converts the argument for Debian's library, but the linker may bind the wrapper to the model's own copy. [The first fix](sdk-char-abi.md) had rejected `--wrap` for that reason.

**Fix.** The SDK links a copy of libstdc++ in which those functions are renamed. Each wrapper has the original name and can reach only the library's function.

**Cost.** Each link of C++ runs `objcopy` on the library.

**Test.** `files_of_two_cpp_standards_agree_on_a_char_above_127`.
