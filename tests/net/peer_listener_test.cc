#include "net/peer_listener.h"

#include "net/node_runtime_fixture.h"

namespace spantree {
namespace {

using testing::IsEmpty;

TEST_F(NodeRuntimeTest, RefusesAnotherClusterAndAMisaddressedConnection) {
  TestNode receiver(GetOptions(1));
  NodeRuntimeOptions misconfigured = GetOptions(0);
  misconfigured.peers->AddAddress(2, peers[1]);
  for (const auto& [options, destination] :
       {std::pair(GetOptions(0, kClusterId + 1), Address{1}), std::pair(misconfigured, Address{2}),
        std::pair(GetOptions(0), Address{1, ServiceKind::kForest})}) {
    TestNode sender(options);
    sender.Send(destination, 1);
    EXPECT_THAT(receiver.WaitForId(1, milliseconds(100)), IsEmpty());
  }
  TestNode sender(GetOptions(0));
  sender.Send({1}, 2);
  EXPECT_THAT(receiver.WaitForId(2), ElementsAre(2));
}

TEST_F(NodeRuntimeTest, RefusesANodeWhileItIsOfAnotherGeneration) {
  TestNode receiver(GetOptions(1));
  std::atomic<uint64_t> generation_id = 5;
  NodeRuntimeOptions options = GetOptions(0);
  options.get_generation_id = [&] { return generation_id.load(); };
  TestNode sender(options);
  sender.Send({1}, 1);
  EXPECT_THAT(receiver.WaitForId(1, milliseconds(100)), IsEmpty());
  generation_id = 0;
  std::vector<uint64_t> received_ids;
  EXPECT_TRUE(SendUntilReceived(sender, receiver, 2, received_ids));
}

TEST_F(NodeRuntimeTest, AcceptsOnlyNodesWithACommonProtocolVersion) {
  const auto get_options = [this](NodeId node, ProtocolRange protocols) {
    NodeRuntimeOptions options = GetOptions(node);
    options.protocol = std::make_shared<ProtocolState>(protocols);
    return options;
  };
  const NodeRuntimeOptions options = get_options(1, {7, 8});
  TestNode receiver(options);
  uint64_t id = 0;
  for (const ProtocolRange protocols : {ProtocolRange{6, 7}, {8, 9}, {6, 9}}) {
    TestNode sender(get_options(0, protocols));
    sender.Send({1}, ++id);
    EXPECT_THAT(receiver.WaitForId(id), ElementsAre(id));
  }
  EXPECT_EQ(options.protocol->DescribeMismatch(), std::nullopt);

  for (const ProtocolRange protocols : {ProtocolRange{4, 4}, {6, 6}, {9, 10}}) {
    tcp::socket socket(io_context);
    socket.connect(GetEndpoint(1));
    const auto start_time = ProtocolState::Clock::now();
    const std::string bytes = EncodeHandshake({kClusterId, 1, {0}, {1}, protocols});
    boost::asio::write(socket, boost::asio::buffer(bytes + EncodeMessage(++id)));
    WaitForClose(socket);
    EXPECT_THAT(receiver.WaitForId(id, {}), IsEmpty());
    EXPECT_THAT(
        options.protocol->DescribeMismatch(start_time),
        testing::Optional(testing::HasSubstr("node 0 supports " + FormatProtocols(protocols))));
  }
  EXPECT_EQ(
      options.protocol->DescribeMismatch(ProtocolState::Clock::now() + std::chrono::minutes(1)),
      std::nullopt);
}

TEST_F(NodeRuntimeTest, TlsRefusesAnotherAuthorityAndPlaintextInBothDirections) {
  TestNode node(GetTlsOptions(1));
  for (const NodeRuntimeOptions& options : {GetTlsOptions(0, "other"), GetOptions(0)}) {
    TestNode outsider(options);
    outsider.Send({1}, 1);
    node.Send({0}, 1);
    EXPECT_THAT(node.WaitForId(1, milliseconds(200)), IsEmpty());
    EXPECT_THAT(outsider.WaitForId(1, {}), IsEmpty());
  }
  TestNode member(GetTlsOptions(0));
  member.Send({1}, 2);
  EXPECT_THAT(node.WaitForId(2), ElementsAre(2));
}

TEST_F(NodeRuntimeTest, SilentConnectionsAreBoundedAndDoNotKeepAPeerOut) {
  const auto node = StartNodeWithDescriptorLimit(8 * 16);
  std::vector<tcp::socket> sockets;
  for (int index = 0; index < 17; ++index) sockets.emplace_back(io_context).connect(GetEndpoint(1));
  const tcp::socket peer = ConnectAsPeer(1, EncodeMessage(1));
  EXPECT_THAT(node->WaitForId(1), ElementsAre(1));
  const auto is_closed = [](tcp::socket& socket) {
    char byte = 0;
    return recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT) == 0;
  };
  WaitForClose(sockets[1]);
  EXPECT_EQ(std::ranges::count_if(sockets, is_closed), 2);
}

TEST_F(NodeRuntimeTest, RefusesPeersWhileFewDescriptorsAreLeft) {
  const auto node = StartNodeWithDescriptorLimit(128);
  std::vector<tcp::socket> sockets;
  while (sockets.size() < 112) sockets.emplace_back(io_context, tcp::v4());
  tcp::socket peer = ConnectAsPeer(1, EncodeMessage(1));
  WaitForClose(peer);
  sockets.clear();
  peer = ConnectAsPeer(1, EncodeMessage(2));
  EXPECT_THAT(node->WaitForId(2), ElementsAre(2));
}

TEST_F(NodeRuntimeTest, ClosesAConnectionWithoutAHandshake) {
  const TestNode node(GetTlsOptions(1));
  tcp::socket silent(io_context);
  silent.connect(GetEndpoint(1));
  WaitForClose(silent);
}

TEST_F(NodeRuntimeTest, ReportsAPortThatIsInUse) {
  const TestNode node(GetOptions(0));
  EXPECT_THAT([&] { const TestNode duplicate(GetOptions(0)); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(
                  fmt::format("port {}: Address already in use", peers[0].port))));
}

}  // namespace
}  // namespace spantree
