#include "security/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <boost/asio/error.hpp>

namespace spantree {
namespace {

namespace asio = boost::asio;

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PACKET_SIZE;

// With an older error in this thread's queue, SSL_get_error reports missing input as a failure.
void ClearOpenSslErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

}  // namespace

// Connects OpenSSL to the two buffers. A memory BIO would add a copy and never shrink.
const BIO_METHOD* TlsSession::GetBioMethod() {
  static const BIO_METHOD* const shared_method = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* bytes, size_t capacity, size_t* byte_count) {
      auto& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *byte_count = asio::buffer_copy(asio::buffer(bytes, capacity), input.data());
      input.consume(*byte_count);
      BIO_clear_retry_flags(bio);
      if (*byte_count == 0) BIO_set_retry_read(bio);
      return *byte_count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* byte_count) {
      auto& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      *byte_count = asio::buffer_copy(output.prepare(size), asio::buffer(bytes, size));
      output.commit(size);
      return 1;
    });
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return shared_method;
}

TlsSession::TlsSession(const TlsContext& context, Side side, const std::string& expected_host)
    : context_(context), session_(SSL_new(context.GetValue().get())) {
  SSL* const session = session_.get();
  BIO* const bio = BIO_new(GetBioMethod());
  CheckOpenSsl(session != nullptr && bio != nullptr, "create a TLS session");
  BIO_set_data(bio, this);
  SSL_set_bio(session, bio, bio);
  side == Side::kServer ? SSL_set_accept_state(session) : SSL_set_connect_state(session);
  if (expected_host.empty()) return;
  const char* const host = expected_host.c_str();
  SSL_set_hostflags(session, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  // Server name indication is for names only.
  CheckOpenSsl(
      X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host) == 1 ||
          (SSL_set1_host(session, host) == 1 && SSL_set_tlsext_host_name(session, host) == 1),
      "use the host name " + expected_host);
}

asio::mutable_buffer TlsSession::PrepareInput(size_t plaintext_bytes) {
  const size_t byte_count = std::clamp(plaintext_bytes, kMaxRecordBytes, kMaxBatchBytes);
  if (input_.capacity() > 2 * byte_count) input_.shrink_to_fit();
  return input_.prepare(byte_count);
}

bool TlsSession::HasBufferedInput() const {
  return input_.size() > 0 || SSL_has_pending(session_.get()) == 1;
}

void TlsSession::ConsumeOutput(size_t byte_count) {
  output_.consume(byte_count);
  if (output_.size() == 0 && output_.capacity() > kMaxRecordBytes) output_.shrink_to_fit();
}

bool TlsSession::AdvanceHandshake() {
  if (error_) return false;
  ClearOpenSslErrors();
  const int result = SSL_do_handshake(session_.get());
  if (result != 1) RecordFailure(result);
  return result == 1;
}

void TlsSession::VerifyPeerAfterReload() {
  const uint64_t generation = context_.GetGeneration();
  if (std::exchange(verified_generation_, generation) == generation) return;
  if (const X509* const own_certificate = SSL_get_certificate(session_.get())) {
    has_replaced_certificate_ =
        X509_cmp(own_certificate, SSL_CTX_get0_certificate(context_.GetValue().get())) != 0;
  }
  X509* const certificate = SSL_get0_peer_certificate(session_.get());
  if (certificate == nullptr || IsIssuerTrusted(context_, certificate)) return;
  error_ = make_error_code(boost::system::errc::protocol_error);
  failure_reason_ = "TLS: the certificate's issuer is no longer in ca.crt";
}

size_t TlsSession::Decrypt(asio::mutable_buffer plaintext) {
  VerifyPeerAfterReload();
  const size_t capacity = plaintext.size();
  while (!error_ && plaintext.size() > 0 &&
         (input_.size() > 0 || SSL_pending(session_.get()) > 0)) {
    size_t byte_count = 0;
    ClearOpenSslErrors();
    if (SSL_read_ex(session_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
      RecordFailure(0);
      break;
    }
    plaintext += byte_count;
  }
  return capacity - plaintext.size();
}

void TlsSession::Encrypt(asio::const_buffer plaintext) {
  VerifyPeerAfterReload();
  if (GetWriteError() || plaintext.size() == 0) return;
  // One allocation for all records, each of which adds 22 bytes to 16 KiB.
  output_.prepare(plaintext.size() + plaintext.size() / 512 + 32);
  size_t byte_count = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &byte_count) != 1) {
    RecordFailure(0);
  }
}

void TlsSession::EndOutput() {
  if (!GetWriteError() && SSL_shutdown(session_.get()) < 0) RecordFailure(-1);
}

boost::system::error_code TlsSession::GetWriteError() const {
  return error_ == asio::error::eof ? boost::system::error_code() : error_;
}

void TlsSession::RecordFailure(int result) {
  const int kind = SSL_get_error(session_.get(), result);
  if (kind == SSL_ERROR_WANT_READ) return;
  if (kind == SSL_ERROR_ZERO_RETURN) {
    error_ = asio::error::eof;
    return;
  }
  error_ = make_error_code(boost::system::errc::protocol_error);
  has_received_plain_http_ = ERR_GET_REASON(ERR_peek_error()) == SSL_R_HTTP_REQUEST;
  failure_reason_ = "TLS: " + TakeOpenSslError();
  if (const auto code = SSL_get_verify_result(session_.get()); code != X509_V_OK) {
    failure_reason_.append(": ").append(DescribeVerificationError(code));
  }
}

}  // namespace spantree
