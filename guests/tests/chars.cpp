// Passes every char to and from the compiled parts of libstdc++.
#include <climits>
#include <clocale>
#include <iomanip>
#include <iostream>
#include <locale>
#include <sstream>
#include <string>

static void check_char(char character) {
    std::string text = std::string(2, character) + "one" + character + "two" + character;
    std::cout << text.find(character, 2) << ' ' << text.rfind(character) << ' ' << text.find_first_of(character) << ' '
              << text.find_last_of(character) << ' ' << text.find_first_not_of(character) << ' '
              << text.find_last_not_of(character) << ' ';

    std::istringstream input(text.substr(2) + text + text);
    std::string field;
    std::stringbuf copy;
    char buffer[64];
    std::getline(input, field, character);
    std::cout << field << input.getline(buffer, sizeof buffer, character).gcount();
    std::cout << input.putback(character).good() << input.get() << input.rdbuf()->sputbackc(character);
    std::cout << input.ignore(3).get(buffer, sizeof buffer, character).gcount();
    std::cout << input.ignore().get(copy, character).gcount() << copy.sputc(character);

    std::ostringstream output;
    output.put(character) << character << std::setfill(character) << std::setw(3) << 1 << std::setw(3) << character;
    std::cout << output.str() << int(output.fill()) << int(output.fill('x')) << int(output.widen(character))
              << int(output.narrow(character, '?'));
    std::wostringstream wide_output;
    wide_output << character;
    std::cout << wide_output.str().size();

    std::locale locale;
    std::cout << int(std::toupper(character, locale)) << int(std::tolower(character, locale))
              << std::isalpha(character, locale);
    std::cout.put(character).put('\n');
}

int main() {
    for (int code = CHAR_MIN; code <= CHAR_MAX; code++)
        check_char(code);
    std::cout << int(std::localeconv()->frac_digits) << int(std::localeconv()->int_n_sign_posn) << '\n';
}
