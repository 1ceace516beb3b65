// A blocking libpq connection to a primary server. One thread at a time may use it.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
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

// The stream cannot reproduce the table. The message says why.
class CopyRequiredError : public TransientError {
 public:
  using TransientError::TransientError;
};

// One run of one server. LSNs are comparable only within one `system_id` and `timeline`.
struct ServerIdentity {
  uint64_t system_id = 0;      // Standbys and physical clones have the same.
  uint64_t timeline = 0;       // A promotion increases it. 0 if it is unknown.
  uint64_t start_time_us = 0;  // Distinguishes a server from its clones.

  friend bool operator==(const ServerIdentity&, const ServerIdentity&) = default;
};

// By default a join looks up a batch in an index. These statements switch the open transaction to
// plans that read whole tables, and back.
inline constexpr const char* kEnableHashJoins =
    "SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; "
    "SET LOCAL enable_nestloop = off; SET LOCAL work_mem = '64MB'";
inline constexpr const char* kDisableHashJoins =
    "SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_nestloop = "
    "on";

// A condition in SQL.
inline constexpr std::string_view kHasSynchronousStandbys =
    "current_setting('synchronous_standby_names') <> ''";

// Throws InputError, which names `flag` but does not quote `text`.
void ValidateConnectionString(std::string_view flag, const std::string& text);

std::string QuoteIdentifier(std::string_view name);
std::string QuoteLiteral(std::string_view text);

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

  const PGresult* result() const { return result_.get(); }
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
// A statement may run for any time, as long as new connections still reach the same server.
// Unqualified names in a statement refer to pg_catalog only.
class Connection {
 public:
  enum class Mode : uint8_t { kSql, kReplication };

  explicit Connection(const std::string& connection_string)
      : Connection(connection_string, {}, Mode::kSql) {}

  // Connects to the same run of the same server. Any thread may call it.
  Connection OpenSibling(Mode mode = Mode::kSql) const;
  // The same, but to another database.
  Connection OpenDatabase(const std::string& name) const;

  const ServerIdentity& server() const { return server_; }
  // Of the hosts and ports that the connection string, a service file or the environment list.
  uint64_t HashConfiguredAddresses() const;
  // As PG_VERSION_NUM.
  int GetServerVersion() const;
  // Text in later results has the database's encoding instead of UTF-8. That conversion fails for
  // some bytes, also in a column that the connector does not use.
  void DisableTextConversion();
  // No other method may be called afterwards.
  void Close() { connection_.reset(); }

  // Without parameters, `sql` may hold several statements, or a replication command, and the server
  // receives all of it before it takes a lock. With parameters, it holds locks between messages.
  SqlRows Execute(const std::string& sql, std::initializer_list<std::string> parameters = {});
  // $1 is `bytes`, as a bytea.
  void ExecuteWithBytes(const std::string& sql, std::string_view bytes);
  // Returns the values in binary format.
  SqlRows QueryBytes(const std::string& sql);

  // Passes each line of COPY TO STDOUT to `consume`. If that returns false, the connection closes.
  void ReadCopyLines(const std::string& sql, const std::function<bool(std::string_view)>& consume);

  // After START_REPLICATION. Passes one message to `consume` if it has arrived. Otherwise waits up
  // to `timeout` for input.
  void ReceiveCopyData(std::chrono::milliseconds timeout,
                       const std::function<void(std::string_view)>& consume);
  // Sends the messages together.
  void SendCopyData(std::span<const std::string> messages);

 private:
  // An empty field is taken from the connection string.
  struct Address {
    std::string host;
    std::string numeric_host;
    std::string port;
    std::string database;
  };

  Connection(const std::string& connection_string, const Address& address, Mode mode);

  Connection OpenOnSameServer(const Address& address, Mode mode) const;
  void ReadServerIdentity();
  // `send_status` is the result of a PQsend function. Returns the last statement's rows.
  SqlRows AwaitResult(int send_status);
  void FlushOutput();
  void AwaitSocket(short events);
  // Returns false if no server answers. Throws TransientError if another one is the primary.
  bool ProbeServer() const;
  void ConsumeInput();
  void CheckResult(const PGresult* result);
  [[noreturn]] void ThrowConnectionError();

  std::string connection_string_;
  Address address_;
  ServerIdentity server_;
  // A commit has returned without the synchronous standbys. libpq has its address.
  std::unique_ptr<bool> is_commit_unconfirmed_ = std::make_unique<bool>();
  std::unique_ptr<PGconn, void (*)(PGconn*)> connection_;
};

}  // namespace spantree::postgres
