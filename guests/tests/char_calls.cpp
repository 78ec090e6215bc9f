// Passes a char above 127 to libstdc++ in an indirect call.
#include <iostream>
#include <sstream>

std::istream &(std::istream::*put_back)(char) = &std::istream::putback;

int main() {
    std::ostream &(std::ostream::*volatile put_char)(char) = &std::ostream::put;
    std::ostringstream stream;
    (stream.*put_char)('\xff');
    std::cout << stream.good() << ' ' << stream.str().size();
    std::istringstream input("\xa7");
    input.get();
    std::cout << ' ' << (input.*put_back)('\xa7').good() << ' ' << input.get() << ' ' << (put_back == &std::istream::putback);
}
