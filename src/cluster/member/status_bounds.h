// The encoding of StatusReply::bounds. Release 0.2.0 copied the bytes of its LogBounds, so those
// 30 integers come first, whatever the struct holds now. That release ignores further ones.
#pragma once

#include "log/log_client.h"

namespace spantree {

std::string EncodeStatusBounds(const LogBounds& bounds);
LogBounds DecodeStatusBounds(std::string bytes);

}  // namespace spantree
