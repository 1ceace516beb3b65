// The TLS state of one connection, without I/O: its owner moves ciphertext between the socket and
// the two buffers. Many records therefore share one system call and one packet, whereas
// asio::ssl::stream transfers 17 KiB at a time (journal/tls.md). One thread at a time.
#pragma once

#include <openssl/bio.h>

#include <utility>

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/system/error_code.hpp>

#include "security/tls_context.h"

namespace spantree {

class TlsSession {
 public:
  // The most that the owner should read, or encrypt, before it empties the buffer.
  static constexpr size_t kMaxBatchBytes = 256 << 10;

  enum class Side : uint8_t { kClient, kServer };

  // Unless `expected_host` is empty, the server's certificate must list that name or IP address.
  TlsSession(const TlsContext& context, Side side, const std::string& expected_host = "");
  TlsSession(const TlsSession&) = delete;

  // Space for received ciphertext, for a reader that has room for `plaintext_bytes`.
  boost::asio::mutable_buffer PrepareInput(size_t plaintext_bytes);
  void CommitInput(size_t byte_count) { input_.commit(byte_count); }
  // True if received bytes, decrypted or not, have yet to be returned by Decrypt.
  bool HasBufferedInput() const;
  boost::asio::const_buffer GetOutput() const { return output_.data(); }
  void ConsumeOutput(size_t byte_count);

  // Returns true once the handshake is complete. Otherwise it needs more input, or has failed.
  bool AdvanceHandshake();
  // Returns 0 if it needs more input, or has failed. Call it until then before awaiting the socket.
  size_t Decrypt(boost::asio::mutable_buffer plaintext);
  void Encrypt(boost::asio::const_buffer plaintext);
  // Appends close_notify to the output.
  void EndOutput();

  // Fails the session if a reloaded context no longer trusts the issuer of the peer's certificate,
  // and updates has_replaced_certificate(). Decrypt and Encrypt call it.
  void VerifyPeerAfterReload();

  // Permanent: eof after the peer's close_notify, and protocol_error after a failure.
  boost::system::error_code error() const { return error_; }
  // The same without eof, because close_notify ends only one direction.
  boost::system::error_code GetWriteError() const;
  const std::string& failure_reason() const { return failure_reason_; }
  bool has_received_plain_http() const { return has_received_plain_http_; }
  // The reloaded context has another certificate than this side has presented.
  bool has_replaced_certificate() const { return has_replaced_certificate_; }

 private:
  static const BIO_METHOD* GetBioMethod();
  void RecordFailure(int result);

  TlsContext context_;
  uint64_t verified_generation_ = context_.GetGeneration();
  boost::beast::flat_buffer input_;
  boost::beast::flat_buffer output_;
  OpenSslPointer<SSL> session_;
  boost::system::error_code error_;
  std::string failure_reason_;
  bool has_received_plain_http_ = false;
  bool has_replaced_certificate_ = false;
};

}  // namespace spantree
