// Peer connections while the CA is replaced as in docs/security.md.
#include <fstream>

#include "net/node_runtime_fixture.h"

namespace spantree {
namespace {

using std::filesystem::path;

class CertificateReloadTest : public NodeRuntimeTest {
 protected:
  // With the certificate of `issuer`.
  TlsContext LoadContext(const path& issuer, const std::vector<path>& trusted_issuers) {
    const path directory = root.path() / std::to_string(++context_count);
    copy(issuer, directory);
    std::ofstream ca_file(directory / kCaCertificateFileName);
    for (const path& trusted : trusted_issuers)
      ca_file << std::ifstream(trusted / kCaCertificateFileName).rdbuf();
    ca_file.close();
    return LoadPeerTlsContext(directory);
  }

  std::unique_ptr<TestNode> StartNode(NodeId node, const TlsContext& tls) {
    NodeRuntimeOptions options = GetOptions(node);
    options.tls = tls;
    return std::make_unique<TestNode>(options);
  }

  TemporaryDirectory root;
  int context_count = 0;
  const path old_ca = InitializeAuthority(root.path() / "old", {"a"})[0];
  const path new_ca = InitializeAuthority(root.path() / "new", {"a"})[0];
};

TEST_F(CertificateReloadTest, ReplacementOfTheAuthorityLosesNoMessage) {
  for (const NodeId first_node : {0, 1}) {
    std::array contexts = {LoadContext(old_ca, {old_ca}), LoadContext(old_ca, {old_ca})};
    const std::array nodes = {StartNode(0, contexts[0]), StartNode(1, contexts[1])};
    const auto send_messages = [&](uint64_t first_id) {
      for (const NodeId sender : {0, 1}) {
        for (uint64_t id = first_id; id < first_id + 4; ++id)
          nodes[sender]->Send({1 - sender}, id, 1 << 20);
      }
    };
    // Messages on different connections can overtake each other.
    const auto expect_messages = [&](uint64_t count) {
      for (const auto& node : nodes) {
        std::set<uint64_t> ids;
        for (uint64_t id = 0; id < count; ++id) {
          if (!ids.contains(id))
            std::ranges::copy(node->WaitForId(id), std::inserter(ids, ids.end()));
          ASSERT_TRUE(ids.contains(id)) << "id=" << id;
        }
      }
    };
    nodes[1]->Send({0}, 9);
    ASSERT_THAT(nodes[0]->WaitForId(9), ElementsAre(9));
    for (const TlsContext& next :
         {LoadContext(old_ca, {old_ca, new_ca}), LoadContext(new_ca, {old_ca, new_ca}),
          LoadContext(new_ca, {new_ca})}) {
      for (const NodeId node : {first_node, 1 - first_node}) {
        send_messages(0);
        contexts[node].SetValue(next.GetValue());
        send_messages(4);
        ASSERT_NO_FATAL_FAILURE(expect_messages(8));
      }
    }
  }
}

// The receiver refuses the new certificate, so a later message could only arrive with the old one.
TEST_F(CertificateReloadTest, BacklogDoesNotKeepAReplacedCertificateInUse) {
  TlsContext context = LoadContext(old_ca, {old_ca});
  const auto sender = StartNode(1, context);
  const auto receiver = StartNode(0, LoadContext(old_ca, {old_ca}));
  const TlsContext next_context = LoadContext(new_ca, {old_ca, new_ca});
  sender->Send({0}, 1);
  ASSERT_THAT(receiver->WaitForId(1), ElementsAre(1));
  std::promise<void> release = receiver->BlockThread();
  sender->Send({0}, 2, 12 << 20);
  context.SetValue(next_context.GetValue());
  sender->Send({0}, 3);
  release.set_value();
  ASSERT_THAT(receiver->WaitForId(2), ElementsAre(2));
  EXPECT_THAT(receiver->WaitForId(3, milliseconds(300)), testing::IsEmpty());
}

TEST_F(CertificateReloadTest, RetiredConnectionInUseIsNotClosedAsIdle) {
  NodeRuntimeOptions options = GetOptions(1);
  options.tls = LoadContext(old_ca, {old_ca, new_ca});
  options.idle_timeout = std::chrono::seconds(10);  // Checked every 500 ms.
  TestNode sender(options);
  const auto receiver = StartNode(0, LoadContext(old_ca, {old_ca, new_ca}));
  const TlsContext next_context = LoadContext(new_ca, {old_ca, new_ca});
  sender.Send({0}, 1);
  ASSERT_THAT(receiver->WaitForId(1), ElementsAre(1));
  std::promise<void> release = receiver->BlockThread();
  sender.Send({0}, 2, 12 << 20);
  options.tls.SetValue(next_context.GetValue());
  EXPECT_THAT(receiver->WaitForId(2, milliseconds(700)), testing::IsEmpty());
  release.set_value();
  EXPECT_THAT(receiver->WaitForId(2), ElementsAre(2));
}

TEST_F(CertificateReloadTest, OpenConnectionDeliversNothingFromAnUntrustedPeer) {
  TlsContext context = LoadContext(new_ca, {old_ca, new_ca});
  const auto node = StartNode(1, context);
  const auto peer = StartNode(0, LoadContext(old_ca, {old_ca, new_ca}));
  peer->Send({1}, 1);
  ASSERT_THAT(node->WaitForId(1), ElementsAre(1));
  context.SetValue(LoadContext(new_ca, {new_ca}).GetValue());
  peer->Send({1}, 2);
  EXPECT_THAT(node->WaitForId(2, milliseconds(300)), testing::IsEmpty());
}

TEST_F(CertificateReloadTest, SilentPeerReceivesNothingOnceItIsUntrusted) {
  TlsContext context = LoadContext(new_ca, {old_ca, new_ca});
  const auto node = StartNode(1, context);
  auto peer = StartNode(0, LoadContext(old_ca, {old_ca, new_ca}));
  node->Send({0}, 1);
  ASSERT_THAT(peer->WaitForId(1), ElementsAre(1));
  context.SetValue(LoadContext(new_ca, {new_ca}).GetValue());
  node->Send({0}, 2);
  EXPECT_THAT(peer->WaitForId(2, milliseconds(300)), testing::IsEmpty());

  peer.reset();
  peer = StartNode(0, LoadContext(new_ca, {new_ca}));
  node->Send({0}, 3);
  EXPECT_THAT(peer->WaitForId(3), testing::Contains(3));
}

}  // namespace
}  // namespace spantree
