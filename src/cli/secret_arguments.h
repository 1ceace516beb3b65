// Keeps tokens and passwords in mistyped arguments out of error messages, which end up in logs.
#pragma once

#include <span>
#include <string>
#include <string_view>

namespace spantree {

// True for "-x" and "--name", but not for "-", "--" or a negative number.
bool IsOptionArgument(std::string_view argument);

// For an argument that no command expects. Replaces by *** what may be a secret: the value of
// --name=VALUE, -xVALUE, name=VALUE and name:VALUE, and a word with the length of a token.
std::string RedactArgument(std::string_view argument);

// Replaces USER:PASSWORD by *** where `message` quotes a URL of `arguments`, even a truncated one.
std::string RedactUrlPasswords(std::string message, std::span<char* const> arguments);

}  // namespace spantree
