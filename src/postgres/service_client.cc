#include "postgres/service_client.h"

#include "format/json_responses.h"
#include "postgres/connection.h"

namespace spantree::postgres {

void ThrowServiceError(const Error& error) {
  const std::string message = fmt::format("{}: {}", GetErrorCodeName(error.code), error.message);
  switch (error.code) {
    case wire::TOO_LARGE:
      throw std::runtime_error(message + "; a lower --batch-rows splits the transaction");
    case wire::INVALID_ARGUMENT:
    case wire::UNAUTHENTICATED:
    case wire::FORBIDDEN:
    case wire::NOT_FOUND:
      throw std::runtime_error(message);
    default:
      throw TransientError(message);
  }
}

}  // namespace spantree::postgres
