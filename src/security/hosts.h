// Classifies host names and IP addresses by their text alone. A name server is never trusted.
#pragma once

#include <string>

namespace spantree {

bool IsIpAddress(const std::string& host);
// "localhost", 127.0.0.0/8 or ::1.
bool IsLoopbackHost(const std::string& host);

}  // namespace spantree
