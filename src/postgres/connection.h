// A blocking libpq connection. One thread at a time may use it.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "postgres/libpq.h"

namespace spantree::postgres {

// A failure of PostgreSQL or of the service that new connections may overcome.
class TransientError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A running server has refused the connection, for example because of its password.
class LoginError : public TransientError {
 public:
  using TransientError::TransientError;
};

std::string QuoteIdentifier(std::string_view name);

// Builds the text of an array parameter.
class SqlArray {
 public:
  // As a bigint with the same 64 bits, or NULL.
  void AddId(std::optional<uint64_t> id);
  void AddText(std::string_view text);
  bool IsEmpty() const { return text_.empty(); }
  std::string Finish();

 private:
  std::string text_;  // Each element follows a comma.
};

class SqlRows {
 public:
  explicit SqlRows(PGresult* result);

  int GetRowCount() const;
  uint64_t GetAffectedRowCount() const;
  bool IsNull(int row, int column) const;
  std::string_view GetText(int row, int column) const;
  bool GetBool(int row, int column) const { return GetText(row, column) == "t"; }
  // The inverse of SqlArray::AddId.
  uint64_t GetInteger(int row, int column) const;

 private:
  std::unique_ptr<PGresult, void (*)(PGresult*)> result_;
};

// Methods throw TransientError, or std::runtime_error if the server refuses a statement itself.
class Connection {
 public:
  enum class Mode : uint8_t { kSql, kReplication };

  explicit Connection(const std::string& connection_string, Mode mode = Mode::kSql);

  // As PG_VERSION_NUM.
  int GetServerVersion() const;
  // Buffers the input that has arrived, and throws TransientError at its end. Does not block.
  void CheckIsOpen();
  // No other method may be called afterwards.
  void Close() { connection_.reset(); }

  // Without parameters, `sql` may hold several statements, or a replication command.
  SqlRows Execute(const std::string& sql, std::initializer_list<std::string> parameters = {});
  // $1 is `bytes`, as a bytea.
  void ExecuteWithBytes(const std::string& sql, std::string_view bytes);
  // Returns the values in binary format.
  SqlRows QueryBytes(const std::string& sql);

  // After START_REPLICATION. Passes one message to `consume` if it has arrived. Otherwise waits up
  // to `timeout` for input.
  void ReceiveCopyData(std::chrono::milliseconds timeout,
                       const std::function<void(std::string_view)>& consume);
  void SendCopyData(std::string_view bytes);

 private:
  SqlRows CheckResult(PGresult* result);
  [[noreturn]] void ThrowConnectionError();

  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
};

}  // namespace spantree::postgres
