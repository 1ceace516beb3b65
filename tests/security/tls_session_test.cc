#include "security/tls_session.h"

#include <gmock/gmock.h>
#include <openssl/err.h>

#include <random>

#include "format/file_streams.h"
#include "io/temporary_directory.h"
#include "security/authority_directory.h"
#include "security/certificates.h"
#include "security/node_security.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;
using testing::ThrowsMessage;

void TransferCiphertext(TlsSession& sender, TlsSession& receiver, size_t max_bytes = 10'000) {
  const size_t byte_count =
      asio::buffer_copy(receiver.PrepareInput(max_bytes), sender.GetOutput(), max_bytes);
  receiver.CommitInput(byte_count);
  sender.ConsumeOutput(byte_count);
}

class TlsSessionTest : public testing::Test {
 protected:
  // Returns the client's failure reason.
  std::string Connect(const std::string& expected_host) {
    client.emplace(LoadClientTlsContext(host_directory / "ca.crt"), TlsSession::Side::kClient,
                   expected_host);
    server.emplace(LoadHttpsTlsContext(host_directory), TlsSession::Side::kServer);
    for (int flight = 0; flight < 2; ++flight) {
      client->AdvanceHandshake();
      TransferCiphertext(*client, *server);
      server->AdvanceHandshake();
      TransferCiphertext(*server, *client);
    }
    EXPECT_EQ(server->AdvanceHandshake(), !client->error());
    return client->failure_reason();
  }

  TemporaryDirectory directory;
  std::filesystem::path host_directory =
      InitializeAuthority(directory.path(), {"db.example.com,10.0.0.1"})[0];
  std::optional<TlsSession> client;
  std::optional<TlsSession> server;
};

TEST_F(TlsSessionTest, ClientVerifiesTheHost) {
  for (const char* host : {"db.example.com", "DB.example.com", "10.0.0.1", "localhost", "::1"}) {
    EXPECT_EQ(Connect(host), "") << host;
  }
  for (const char* host : {"db", "a.db.example.com", "10.0.0.2", "::2"}) {
    EXPECT_THAT(Connect(host), HasSubstr("mismatch")) << host;
  }
}

TEST_F(TlsSessionTest, ExpiredCertificateIsRefusedByClientsAndAtStartup) {
  const auto get_remaining_days = [&] {
    const auto validity = GetRemainingValidity(LoadHttpsTlsContext(host_directory));
    return std::chrono::round<std::chrono::days>(validity).count();
  };
  EXPECT_EQ(get_remaining_days(), 2 * 365);
  const CertifiedKey expired = IssueNodeCertificate(
      {ReadTextFile(directory.path() / "ca.crt"), ReadTextFile(directory.path() / "ca.key")},
      {"localhost"}, std::chrono::days(-1));
  OutputFile(host_directory / "node.crt").AppendText(expired.certificate);
  OutputFile(host_directory / "node.key").AppendText(expired.private_key);
  EXPECT_EQ(get_remaining_days(), -1);
  EXPECT_THAT(Connect("localhost"), HasSubstr("has expired"));
  EXPECT_THAT([&] { LoadNodeCredentials({host_directory}, "::"); },
              ThrowsMessage<InputError>(HasSubstr("has expired")));
}

TEST_F(TlsSessionTest, CertificateForAnotherPurposeIsRefusedAtStartup) {
  OutputFile(host_directory / "node.crt").AppendText(ReadTextFile(directory.path() / "ca.crt"));
  OutputFile(host_directory / "node.key").AppendText(ReadTextFile(directory.path() / "ca.key"));
  EXPECT_THAT([&] { LoadNodeCredentials({host_directory}, "::"); },
              ThrowsMessage<InputError>(HasSubstr("certificate purpose")));
}

TEST_F(TlsSessionTest, ServerRespondsAfterTheClientHasEndedItsOutput) {
  Connect("localhost");
  std::string bytes(100, 'x');
  client->Encrypt(asio::buffer(bytes, 10));
  client->EndOutput();
  TransferCiphertext(*client, *server);
  EXPECT_EQ(server->Decrypt(asio::buffer(bytes)), 10);
  server->Encrypt(asio::buffer(bytes, 20));
  server->EndOutput();
  TransferCiphertext(*server, *client);
  EXPECT_EQ(client->Decrypt(asio::buffer(bytes)), 20);
  EXPECT_EQ(client->error().message(), "End of file");
}

TEST_F(TlsSessionTest, UnrelatedErrorInTheThreadsQueueIsIgnored) {
  Connect("localhost");
  std::string bytes(100, 'x');
  client->Encrypt(asio::buffer(bytes));
  TransferCiphertext(*client, *server, 50);
  ERR_raise(ERR_LIB_USER, 1);
  EXPECT_EQ(server->Decrypt(asio::buffer(bytes)), 0);
  TransferCiphertext(*client, *server);
  EXPECT_EQ(server->Decrypt(asio::buffer(bytes)), 100) << server->failure_reason();
}

TEST_F(TlsSessionTest, DataSurvivesAnySplitting) {
  Connect("localhost");
  std::mt19937 random(1);
  const auto draw_size = [&] { return 1 + random() % (size_t{1} << random() % 17); };
  std::string sent, received;
  for (int step = 0; step < 300 || client->GetOutput().size() > 0; ++step) {
    std::string bytes(step < 300 ? draw_size() : 0, static_cast<char>(step));
    client->Encrypt(asio::buffer(bytes));
    sent += bytes;
    if (step == 299) client->EndOutput();
    TransferCiphertext(*client, *server, draw_size());
    bytes.resize(draw_size());
    while (const size_t count = server->Decrypt(asio::buffer(bytes)))
      received.append(bytes, 0, count);
  }
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(server->error().message(), "End of file");
}

TEST_F(TlsSessionTest, DamagedRecordIsNotDelivered) {
  Connect("localhost");
  std::string bytes(100, 'x');
  client->Encrypt(asio::buffer(bytes));
  const asio::mutable_buffer input = server->PrepareInput(0);
  const size_t byte_count = asio::buffer_copy(input, client->GetOutput());
  static_cast<char*>(input.data())[50] ^= 1;
  server->CommitInput(byte_count);
  EXPECT_EQ(server->Decrypt(asio::buffer(bytes)), 0);
  EXPECT_TRUE(server->error());
}

TEST(NodeSecurityTest, OnlyLoopbackNeedsNoFlag) {
  for (const char* address : {"127.0.0.1", "127.9.9.9", "::1", "localhost"}) {
    EXPECT_FALSE(LoadNodeCredentials({}, address).peer_tls) << address;
  }
  for (const char* address : {"0.0.0.0", "::", "", "128.0.0.1", "127.0.0.1.example.com"}) {
    EXPECT_THROW(LoadNodeCredentials({}, address), InputError) << address;
    EXPECT_FALSE(LoadNodeCredentials({.is_insecure = true}, address).peer_tls) << address;
  }
}

}  // namespace
}  // namespace spantree
