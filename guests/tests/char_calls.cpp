// Passes a char above 127 to libstdc++ in an indirect call, where the SDK does not convert it.
#include <iostream>
#include <sstream>

int main() {
    std::ostream &(std::ostream::*volatile put_char)(char) = &std::ostream::put;
    std::ostringstream stream;
    (stream.*put_char)('\xff');
    std::cout << stream.good() << ' ' << stream.str().size();
}
