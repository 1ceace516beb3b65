#include "postgres/connection.h"

#include <poll.h>
#include <xxhash.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim_all.hpp>
#include <charconv>
#include <utility>
#include <vector>

#include "graph/check.h"

namespace spantree::postgres {
namespace {

using ConnectionOptions = std::unique_ptr<PQconninfoOption, void (*)(PQconninfoOption*)>;

constexpr int kMinServerVersion = 15'00'00;  // For MERGE.

// While a statement has no response, a new connection checks the server at this interval.
constexpr auto kProbeInterval = std::chrono::seconds(5);
// A server that answers neither for this long has failed. wal_receiver_timeout has this default.
constexpr auto kResponseTimeout = std::chrono::seconds(60);

// The role is often a superuser, so no other role's function, operator or view may run.
// Overrides defaults of the role or the database that would round costs, hide rows or interrupt a
// copy. Only the commits that the service depends on wait for a synchronous standby (outbox.h).
// A SQL_ASCII database holds arbitrary bytes, whose validation would fail in any column.
// All joins look up a batch in a primary key, and the statistics lag behind a growing table.
constexpr const char* kSessionSettings = R"(
    SET search_path = pg_catalog, pg_temp;
    SELECT set_config(name, 'view, foreign-table', false) FROM pg_settings
      WHERE name = 'restrict_nonsystem_relation_kind';
    SET extra_float_digits = 3; SET row_security = off; SET client_min_messages = warning;
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_session_timeout = 0;
    SET idle_in_transaction_session_timeout = 0; SET array_nulls = on;
    SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout';
    SELECT set_config('client_encoding', 'SQL_ASCII', false)
      WHERE current_setting('server_encoding') = 'SQL_ASCII';
    SET default_transaction_isolation = 'read committed'; SET synchronous_commit = local;
    SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off; SET jit = off)";

std::string FormatMessage(const char* text) {
  return "PostgreSQL: " + boost::algorithm::trim_fill_copy(std::string(text), " ");
}

// Connection, read-only transaction, rollback, resources, object in use, operator intervention and
// system errors.
bool IsTransientState(std::string_view sql_state) {
  return std::ranges::any_of(std::array{"08", "25006", "40", "53", "55", "57", "58"},
                             [&](const char* prefix) { return sql_state.starts_with(prefix); });
}

bool IsCopyStatus(ExecStatusType status) {
  return status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH;
}

// pg_cancel_backend makes a commit that waits for the standbys succeed, with only a warning.
void ReceiveNotice(void* is_commit_unconfirmed, const PGresult* notice) {
  const char* const function = SPANTREE_LIBPQ(PQresultErrorField)(notice, PG_DIAG_SOURCE_FUNCTION);
  if (function == nullptr || std::string_view(function) != "SyncRepWaitForLSN") return;
  *static_cast<bool*>(is_commit_unconfirmed) = true;
}

uint64_t ParseInteger(std::string_view text) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  SPANTREE_CHECK(error == std::errc() && end == text.end(), "text={}", text);
  return value;
}

}  // namespace

// libpq's messages quote a malformed string. It also reads the rest of a password that has an
// unescaped @ or / as the host, the port or the database, which later messages quote.
void ValidateConnectionString(std::string_view flag, const std::string& text) {
  const ConnectionOptions options(SPANTREE_LIBPQ(PQconninfoParse)(text.c_str(), nullptr),
                                  SPANTREE_LIBPQ(PQconninfoFree));
  bool is_valid = options != nullptr;
  const bool is_uri = text.starts_with("postgres");
  for (auto* option = options.get(); is_valid && is_uri && option->keyword != nullptr; ++option) {
    const std::string_view name = option->keyword;
    if (option->val == nullptr || (name != "host" && name != "port" && name != "dbname")) continue;
    const std::string_view value = option->val;
    const size_t index = value.find('@');
    is_valid = index == value.npos || text.find(value.substr(index)) == text.npos;
  }
  if (is_valid) return;
  throw InputError(fmt::format(
      "{} is not a connection string such as \"host=HOST dbname=NAME\" or "
      "\"postgresql://USER@HOST/NAME\", with special characters percent-encoded; its value is "
      "omitted because it may contain a password",
      flag));
}

std::string QuoteIdentifier(std::string_view name) {
  return '"' + boost::algorithm::replace_all_copy(std::string(name), "\"", "\"\"") + '"';
}

std::string QuoteLiteral(std::string_view text) {
  std::string literal = "E'";
  for (const char character : text) {
    if (character == '\'' || character == '\\') literal += character;
    literal += character;
  }
  return std::move(literal) + '\'';
}

void SqlArray::AddId(std::optional<uint64_t> id) {
  text_ += ',';
  text_ += id ? fmt::format_int(static_cast<int64_t>(*id)).c_str() : "NULL";
}

void SqlArray::AddText(std::string_view text) {
  text_ += ",\"";
  for (const char character : text) {
    if (character == '"' || character == '\\') text_ += '\\';
    text_ += character;
  }
  text_ += '"';
}

std::string SqlArray::Finish() {
  text_.replace(0, 1, "{");
  return std::exchange(text_, {}) + '}';
}

SqlRows::SqlRows(PGresult* result) : result_(result, SPANTREE_LIBPQ(PQclear)) {}

int SqlRows::GetRowCount() const { return SPANTREE_LIBPQ(PQntuples)(result_.get()); }

uint64_t SqlRows::GetAffectedRowCount() const {
  return ParseInteger(SPANTREE_LIBPQ(PQcmdTuples)(result_.get()));
}

bool SqlRows::IsNull(int row, int column) const {
  return SPANTREE_LIBPQ(PQgetisnull)(result_.get(), row, column) != 0;
}

std::string_view SqlRows::GetText(int row, int column) const {
  return {SPANTREE_LIBPQ(PQgetvalue)(result_.get(), row, column),
          static_cast<size_t>(SPANTREE_LIBPQ(PQgetlength)(result_.get(), row, column))};
}

uint64_t SqlRows::GetInteger(int row, int column) const {
  return ParseInteger(GetText(row, column));
}

Connection::Connection(const std::string& connection_string, const Address& address, Mode mode)
    : connection_string_(connection_string), connection_(nullptr, SPANTREE_LIBPQ(PQfinish)) {
  ValidateConnectionString("--database", connection_string);
  std::vector<const char*> names;
  std::vector<const char*> values;
  // The connection string overrides the parameters before it.
  for (const auto& [name, value] : std::initializer_list<std::pair<const char*, const char*>>{
           {"fallback_application_name", "spantree"},
           {"connect_timeout", "10"},
           {"keepalives_idle", "10"},
           {"keepalives_interval", "5"},
           {"tcp_user_timeout", "30000"},
           {"dbname", connection_string.c_str()},
           {"dbname", address.database.c_str()},  // Only the first one is expanded.
           {"host", address.host.c_str()},
           {"hostaddr", address.numeric_host.c_str()},
           {"port", address.port.c_str()},
           {"client_encoding", "UTF8"},
           {"replication", mode == Mode::kReplication ? "database" : "false"},
           {nullptr, nullptr}}) {
    names.push_back(name);
    values.push_back(value);
  }
  // The server may have become ready between the first attempt and its ping.
  for (int attempt_count = 1;; ++attempt_count) {
    connection_.reset(SPANTREE_LIBPQ(PQconnectdbParams)(names.data(), values.data(), 1));
    if (SPANTREE_LIBPQ(PQstatus)(connection_.get()) == CONNECTION_OK) break;
    if (SPANTREE_LIBPQ(PQpingParams)(names.data(), values.data(), 1) != PQPING_OK) {
      ThrowConnectionError();
    }
    if (attempt_count == 2) {
      throw LoginError(FormatMessage(SPANTREE_LIBPQ(PQerrorMessage)(connection_.get())));
    }
  }
  const int version = GetServerVersion();
  if (version < kMinServerVersion) {
    throw InputError(fmt::format("the server is PostgreSQL {}, but the connector needs {} or later",
                                 version / 10'000, kMinServerVersion / 10'000));
  }
  address_ = {SPANTREE_LIBPQ(PQhost)(connection_.get()),
              SPANTREE_LIBPQ(PQhostaddr)(connection_.get()),
              SPANTREE_LIBPQ(PQport)(connection_.get()), address.database};
  SPANTREE_LIBPQ(PQsetnonblocking)(connection_.get(), 1);
  SPANTREE_LIBPQ(PQsetNoticeReceiver)(connection_.get(), ReceiveNotice,
                                      is_commit_unconfirmed_.get());
  Execute(kSessionSettings);
  ReadServerIdentity();
}

Connection Connection::OpenSibling(Mode mode) const { return OpenOnSameServer(address_, mode); }

Connection Connection::OpenDatabase(const std::string& name) const {
  Address address = address_;
  address.database = name;
  return OpenOnSameServer(address, Mode::kSql);
}

Connection Connection::OpenOnSameServer(const Address& address, Mode mode) const {
  Connection sibling(connection_string_, address, mode);
  if (sibling.server_ != server_) throw TransientError("PostgreSQL has restarted or failed over");
  return sibling;
}

uint64_t Connection::HashConfiguredAddresses() const {
  const ConnectionOptions options(SPANTREE_LIBPQ(PQconninfo)(connection_.get()),
                                  SPANTREE_LIBPQ(PQconninfoFree));
  if (!options) throw std::bad_alloc();
  std::string text;
  for (const auto* option = options.get(); option->keyword != nullptr; ++option) {
    const std::string_view name = option->keyword;
    if (option->val == nullptr || (name != "host" && name != "hostaddr" && name != "port"))
      continue;
    text += fmt::format("{}={} ", name, option->val);
  }
  return XXH3_64bits(text.data(), text.size());
}

// The name of a log file starts with its timeline, as 8 hexadecimal digits.
void Connection::ReadServerIdentity() {
  const SqlRows rows = Execute(R"(
      SELECT system_identifier,
        ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::bigint,
        (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint
      FROM pg_control_system() WHERE NOT pg_is_in_recovery())");
  if (rows.GetRowCount() == 0) throw TransientError("PostgreSQL is a standby, and not the primary");
  server_ = {rows.GetInteger(0, 0), rows.GetInteger(0, 1), rows.GetInteger(0, 2)};
}

int Connection::GetServerVersion() const {
  return SPANTREE_LIBPQ(PQserverVersion)(connection_.get());
}

void Connection::DisableTextConversion() {
  Execute("SELECT set_config('client_encoding', current_setting('server_encoding'), false)");
}

SqlRows Connection::Execute(const std::string& sql, std::initializer_list<std::string> parameters) {
  std::vector<const char*> values;
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  if (values.empty())
    return AwaitResult(SPANTREE_LIBPQ(PQsendQuery)(connection_.get(), sql.c_str()));
  return AwaitResult(SPANTREE_LIBPQ(PQsendQueryParams)(
      connection_.get(), sql.c_str(), values.size(), nullptr, values.data(), nullptr, nullptr, 0));
}

void Connection::ExecuteWithBytes(const std::string& sql, std::string_view bytes) {
  const char* const value = bytes.data();
  const int length = bytes.size();
  constexpr int kBinaryFormat = 1;
  AwaitResult(SPANTREE_LIBPQ(PQsendQueryParams)(connection_.get(), sql.c_str(), 1, nullptr, &value,
                                                &length, &kBinaryFormat, 0));
}

SqlRows Connection::QueryBytes(const std::string& sql) {
  return AwaitResult(SPANTREE_LIBPQ(PQsendQueryParams)(connection_.get(), sql.c_str(), 0, nullptr,
                                                       nullptr, nullptr, nullptr, 1));
}

void Connection::ReadCopyLines(const std::string& sql,
                               const std::function<bool(std::string_view)>& consume) {
  Execute(sql);
  for (;;) {
    char* bytes = nullptr;
    const int length = SPANTREE_LIBPQ(PQgetCopyData)(connection_.get(), &bytes, 1);
    const std::unique_ptr<char, void (*)(void*)> owner(bytes, SPANTREE_LIBPQ(PQfreemem));
    if (length == -1) break;
    if (length < 0) ThrowConnectionError();
    if (length == 0) {
      AwaitSocket(POLLIN);
    } else if (!consume({bytes, static_cast<size_t>(length - 1)})) {
      return Close();
    }
  }
  AwaitResult(1);
}

void Connection::ReceiveCopyData(std::chrono::milliseconds timeout,
                                 const std::function<void(std::string_view)>& consume) {
  char* bytes = nullptr;
  const int length = SPANTREE_LIBPQ(PQgetCopyData)(connection_.get(), &bytes, 1);
  if (length > 0) {
    const std::unique_ptr<char, void (*)(void*)> owner(bytes, SPANTREE_LIBPQ(PQfreemem));
    return consume({bytes, static_cast<size_t>(length)});
  }
  if (length == -1) {
    AwaitResult(1);
    throw TransientError("PostgreSQL has ended the replication stream");
  }
  if (length < 0) ThrowConnectionError();
  pollfd request{.fd = SPANTREE_LIBPQ(PQsocket)(connection_.get()), .events = POLLIN};
  poll(&request, 1, timeout.count());
  ConsumeInput();
}

void Connection::SendCopyData(std::span<const std::string> messages) {
  for (const std::string& bytes : messages) {
    if (SPANTREE_LIBPQ(PQputCopyData)(connection_.get(), bytes.data(), bytes.size()) != 1) {
      ThrowConnectionError();
    }
  }
  FlushOutput();
}

SqlRows Connection::AwaitResult(int send_status) {
  if (send_status == 0) ThrowConnectionError();
  FlushOutput();
  SqlRows rows(nullptr);
  while (!IsCopyStatus(SPANTREE_LIBPQ(PQresultStatus)(rows.result()))) {
    while (SPANTREE_LIBPQ(PQisBusy)(connection_.get()) != 0) AwaitSocket(POLLIN);
    PGresult* const result = SPANTREE_LIBPQ(PQgetResult)(connection_.get());
    if (result == nullptr) break;
    rows = SqlRows(result);
  }
  if (*is_commit_unconfirmed_) {
    throw TransientError("a commit's wait for the synchronous standbys was cancelled");
  }
  CheckResult(rows.result());
  return rows;
}

void Connection::FlushOutput() {
  while (const int status = SPANTREE_LIBPQ(PQflush)(connection_.get())) {
    if (status < 0) ThrowConnectionError();
    AwaitSocket(POLLIN | POLLOUT);
  }
}

// TCP keepalives do not reveal a server that has stopped while its kernel still runs.
void Connection::AwaitSocket(short events) {
  pollfd request{.fd = SPANTREE_LIBPQ(PQsocket)(connection_.get()), .events = events};
  if (request.fd < 0) ThrowConnectionError();
  auto deadline = std::chrono::steady_clock::now() + kResponseTimeout;
  while (poll(&request, 1, std::chrono::milliseconds(kProbeInterval).count()) == 0) {
    // A connection that has no identity yet may itself be a probe.
    if (server_.timeline != 0 && ProbeServer()) {
      deadline = std::chrono::steady_clock::now() + kResponseTimeout;
    } else if (std::chrono::steady_clock::now() >= deadline) {
      throw TransientError(
          fmt::format("PostgreSQL has not responded for {} s", kResponseTimeout.count()));
    }
  }
  ConsumeInput();
}

bool Connection::ProbeServer() const {
  try {
    if (Connection(connection_string_).server_ == server_) return true;
  } catch (const LoginError&) {
    return true;  // For example, max_connections is reached.
  } catch (const TransientError&) {
    return false;
  }
  throw TransientError("PostgreSQL does not respond, and another server has become the primary");
}

void Connection::ConsumeInput() {
  if (SPANTREE_LIBPQ(PQconsumeInput)(connection_.get()) == 0) ThrowConnectionError();
}

void Connection::CheckResult(const PGresult* result) {
  const ExecStatusType status = SPANTREE_LIBPQ(PQresultStatus)(result);
  if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK || IsCopyStatus(status)) return;
  const auto get_field = SPANTREE_LIBPQ(PQresultErrorField);
  const char* const sql_state = get_field(result, PG_DIAG_SQLSTATE);
  if (sql_state == nullptr) ThrowConnectionError();
  std::string message = FormatMessage(get_field(result, PG_DIAG_MESSAGE_PRIMARY));
  for (const char field : {PG_DIAG_MESSAGE_DETAIL, PG_DIAG_MESSAGE_HINT}) {
    if (const char* const text = get_field(result, field)) message += fmt::format(" ({})", text);
  }
  if (IsTransientState(sql_state)) throw TransientError(message);
  throw std::runtime_error(message);
}

void Connection::ThrowConnectionError() {
  throw TransientError(FormatMessage(SPANTREE_LIBPQ(PQerrorMessage)(connection_.get())));
}

}  // namespace spantree::postgres
