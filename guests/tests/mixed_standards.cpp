// The build as C++20 has its own copy of std::string::rfind, and the build as C++17 calls that function.
#include <cstdio>
#include <string>

size_t find_separator(const std::string &line);

#if __cplusplus >= 202002
int main(int, char **arguments) {
    std::string line = arguments[0] + std::string("\xa7");
    printf("%d %d", line.rfind(';') + line.rfind('#') + line.rfind('"') == -3ul, find_separator(line) == line.size() - 1);
}
#else
size_t find_separator(const std::string &line) { return line.rfind('\xa7'); }
#endif
