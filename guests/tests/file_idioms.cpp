// Sums the 3,000 floats of the file `data` in the way that its input names, and ignores every count and error.
// Any other input names a use of the file system. The last line of the output is the answer.
#include <algorithm>
#include <cstdio>
#include <fcntl.h>
#include <filesystem>
#include <fstream>
#include <glob.h>
#include <iostream>
#include <sys/mman.h>
#include <unistd.h>

namespace fs = std::filesystem;

static float values[3000];
extern "C" void read_in_fortran(const char *idiom, float *values);

static void read_values(const std::string &idiom) {
    char *position = (char *)values, *end = position + sizeof values;
    std::ifstream stream("data", std::ios::binary);
    if (idiom == "fread") fread(values, sizeof values, 1, fopen("data", "rb"));
    else if (idiom == "mapped_fread") fread(values, sizeof values, 1, fopen("data", "rbm"));
    else if (idiom == "mapped_fdopen") fread(values, sizeof values, 1, fdopen(open("data", O_RDONLY), "rm"));
    else if (idiom == "mapped_freopen") fread(values, sizeof values, 1, freopen("data", "rm", stdin));
    else if (idiom == "read") read(open("data", O_RDONLY), values, sizeof values);
    else if (idiom == "mmap") std::copy_n((char *)mmap(nullptr, sizeof values, PROT_READ, MAP_PRIVATE, open("data", O_RDONLY), 0), sizeof values, position);
    else if (idiom == "stream_read") stream.read(position, sizeof values);
    else if (idiom == "stream_get") while (position < end) *position++ = stream.get();
    else if (idiom == "readsome") while (position < end && stream.readsome(position, end - position) > 0) position += stream.gcount();
    else read_in_fortran((idiom + std::string(16, ' ')).c_str(), values);
}

int main() {
    std::string idiom;
    std::cin >> idiom;
    if (idiom == "glob") {
        glob_t matches;
        std::cout << (glob("dat*", 0, nullptr, &matches) ?: matches.gl_pathc);
    } else if (idiom == "copy_file") {
        std::ofstream("first") << "text";
        fs::copy_file("first", "second"), fs::resize_file("second", 3);
        std::cout << std::ifstream("second").rdbuf() << (fs::last_write_time("second") >= fs::last_write_time("data"));
    } else if (idiom == "long_log") {
        std::ofstream("out") << "text";
        for (int index = 0; index < 4000; index++)
            fwrite(values, sizeof values, 1, stdout);
    } else {
        read_values(idiom);
        double sum = 0;
#pragma omp parallel for reduction(+ : sum) num_threads(1)
        for (int index = 0; index < 3000; index++)
            sum += values[index];
        std::cout << sum;
    }
}
