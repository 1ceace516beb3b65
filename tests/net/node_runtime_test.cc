#include "net/node_runtime.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <condition_variable>
#include <future>
#include <numeric>

#include "io/temporary_directory.h"
#include "net/peer_channel.h"
#include "net/peer_listener.h"
#include "net/segment_count.h"
#include "security/authority_directory.h"

namespace spantree {
namespace {

using boost::asio::ip::tcp;
using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kTestTimeout = std::chrono::seconds(60);
constexpr uint64_t kClusterId = 7;

wire::Message CreateMessage(uint64_t id, size_t payload_bytes = 0) {
  wire::Message message;
  message.set_request_id(id);
  message.mutable_checkpoint()->mutable_chunk()->assign(payload_bytes, static_cast<char>(id));
  return message;
}

std::string EncodeMessage(uint64_t id) {
  const wire::Message message = CreateMessage(id);
  EXPECT_GT(message.ByteSizeLong(), 0);
  const Frame frame = EncodeFrame(message);
  return {frame.bytes.get(), frame.byte_count};
}

// Blocks until the other side closes the connection.
void WaitForClose(tcp::socket& socket) {
  std::string bytes;
  boost::system::error_code error;
  boost::asio::read(socket, boost::asio::dynamic_buffer(bytes), error);
  EXPECT_TRUE(error == boost::asio::error::eof || error == boost::asio::error::connection_reset);
}

// A node with a log and a shard service, which record the ids of the messages that they receive.
class TestNode {
 public:
  explicit TestNode(NodeRuntimeOptions options)
      : runtime_(std::move(options), {ServiceKind::kLog, ServiceKind::kShard},
                 [this](Runtime& runtime) { return std::make_unique<Recorder>(*this, runtime); }) {}

  // Runs `task` on the thread of the log service.
  void Post(std::function<void(Runtime&)> task) {
    runtime_.Post(ServiceKind::kLog, [this, task = std::move(task)] { task(*log_runtime_); });
  }

  void RunAndWait(const std::function<void(Runtime&)>& task) {
    const auto done = std::make_shared<std::promise<void>>();
    Post([&task, done](Runtime& runtime) {
      task(runtime);
      done->set_value();
    });
    done->get_future().wait();
  }

  void Send(Address destination, uint64_t id, size_t payload_bytes = 0) {
    RunAndWait(
        [=](Runtime& runtime) { runtime.Send(destination, CreateMessage(id, payload_bytes)); });
  }

  // Blocks the log service until the result is fulfilled or destroyed.
  std::promise<void> BlockThread() {
    std::promise<void> release;
    Post([future = release.get_future().share()](Runtime&) { future.wait(); });
    return release;
  }

  void RecordId(uint64_t id) {
    const std::lock_guard lock(mutex_);
    ids_.push_back(id);
    condition_.notify_all();
  }

  // Removes and returns the recorded ids once `last_id` is among them, or after `timeout`.
  std::vector<uint64_t> WaitForId(uint64_t last_id, Duration timeout = kTestTimeout) {
    std::unique_lock lock(mutex_);
    condition_.wait_for(lock, timeout, [&] { return std::ranges::count(ids_, last_id) > 0; });
    return std::exchange(ids_, {});
  }

 private:
  class Recorder : public Service {
   public:
    Recorder(TestNode& node, Runtime& runtime) : node_(node) {
      if (runtime.GetAddress().service == ServiceKind::kLog) node.log_runtime_ = &runtime;
    }

    void HandleMessage(Address sender, wire::Message message) override {
      EXPECT_EQ(sender.service, ServiceKind::kLog);
      EXPECT_EQ(
          message.checkpoint().chunk().find_first_not_of(static_cast<char>(message.request_id())),
          std::string::npos);
      node_.RecordId(message.request_id());
    }

   private:
    TestNode& node_;
  };

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<uint64_t> ids_;
  Runtime* log_runtime_ = nullptr;
  NodeRuntime runtime_;
};

class NodeRuntimeTest : public testing::Test {
 protected:
  NodeRuntimeTest() {
    // A bound socket that does not listen keeps other processes from being assigned its port.
    for (const char* host : {"127.0.0.1", "localhost"}) {
      tcp::socket& socket = reserved_ports_.emplace_back(io_context, tcp::v4());
      socket.set_option(tcp::socket::reuse_address(true));
      socket.bind({boost::asio::ip::address_v4::loopback(), 0});
      peers.push_back({host, socket.local_endpoint().port()});
    }
  }

  NodeRuntimeOptions GetOptions(NodeId node, uint64_t cluster_id = kClusterId) {
    const auto addresses = std::make_shared<AddressBook>();
    for (NodeId peer = 0; peer < peers.size(); ++peer) addresses->AddAddress(peer, peers[peer]);
    return {.node = node,
            .cluster_id = cluster_id,
            .peers = addresses,
            .peer_port = peers[node].port,
            .data_directory = directory_.path() / std::to_string(node)};
  }

  NodeRuntimeOptions GetTlsOptions(NodeId node, const std::string& authority_name = "authority") {
    NodeRuntimeOptions options = GetOptions(node);
    options.tls =
        LoadPeerTlsContext(InitializeAuthority(directory_.path() / authority_name, {"a"})[0]);
    return options;
  }

  // The node reads the limit only when it starts.
  std::unique_ptr<TestNode> StartNodeWithDescriptorLimit(rlim_t descriptor_count) {
    rlimit original_limit = {};
    getrlimit(RLIMIT_NOFILE, &original_limit);
    const rlimit low_limit = {descriptor_count, original_limit.rlim_max};
    setrlimit(RLIMIT_NOFILE, &low_limit);
    auto node = std::make_unique<TestNode>(GetOptions(1));
    setrlimit(RLIMIT_NOFILE, &original_limit);
    return node;
  }

  // Repeats a message, since one that is sent to a stopped peer may be lost.
  static bool SendUntilReceived(TestNode& sender, TestNode& receiver, uint64_t id,
                                std::vector<uint64_t>& received_ids) {
    const TimePoint deadline = GetMonotonicTime() + kTestTimeout;
    while (std::ranges::count(received_ids, id) == 0 && GetMonotonicTime() < deadline) {
      sender.Send({1}, id);
      std::ranges::copy(receiver.WaitForId(id, milliseconds(50)), std::back_inserter(received_ids));
    }
    return std::ranges::count(received_ids, id) > 0;
  }

  tcp::endpoint GetEndpoint(NodeId node) const {
    return {boost::asio::ip::address_v4::loopback(), peers[node].port};
  }

  // Connects to node 1 as node 0, and writes `bytes` after the handshake.
  tcp::socket ConnectAsPeer(uint64_t boot_id, const std::string& bytes) {
    tcp::socket socket(io_context);
    socket.connect(GetEndpoint(1));
    const std::string handshake = EncodeHandshake({kClusterId, boot_id, {0}, {1}});
    boost::asio::write(socket, boost::asio::buffer(handshake + bytes));
    return socket;
  }

  std::vector<HostPort> peers;
  boost::asio::io_context io_context;

 private:
  TemporaryDirectory directory_;
  std::vector<tcp::socket> reserved_ports_;
};

TEST_F(NodeRuntimeTest, DeliversMessagesOfAllSizesInOrder) {
  TestNode first(GetOptions(0));
  TestNode second(GetOptions(1));
  std::vector<uint64_t> ids(3000);
  std::iota(ids.begin(), ids.end(), 1);
  for (TestNode* receiver : {&first, &second}) {
    const Address destination{receiver == &first ? 0U : 1U, ServiceKind::kShard};
    first.RunAndWait([&](Runtime& runtime) {
      for (const uint64_t id : ids) {
        runtime.Send(destination, CreateMessage(id, id % 100 == 0 ? id * 1000 : id));
      }
    });
    EXPECT_EQ(receiver->WaitForId(ids.back()), ids);
  }
}

TEST_F(NodeRuntimeTest, DeliversAMessageNearTheSizeLimitAndDropsALargerOne) {
  TestNode first(GetOptions(0));
  TestNode second(GetOptions(1));
  second.Send({0}, 1);
  ASSERT_THAT(first.WaitForId(1), ElementsAre(1));
  second.Send({0}, 2, kMaxMessageBytes);
  second.Send({0}, 3, kMaxMessageBytes - 100);
  EXPECT_THAT(first.WaitForId(3), ElementsAre(3));
}

TEST_F(NodeRuntimeTest, ReconnectsAfterThePeerRestarts) {
  TestNode sender(GetOptions(0));
  for (uint64_t id = 1; id <= 3; ++id) {
    sender.Send({1}, 0);
    TestNode receiver(GetOptions(1));
    std::vector<uint64_t> received_ids;
    EXPECT_TRUE(SendUntilReceived(sender, receiver, id, received_ids));
  }
}

TEST_F(NodeRuntimeTest, ReplacesBothConnectionsOfAPeerThatRestartedSilently) {
  tcp::acceptor acceptor(io_context, GetEndpoint(0));
  TestNode node(GetOptions(1));
  tcp::socket old_incoming = ConnectAsPeer(/*boot_id=*/1, EncodeMessage(1));
  ASSERT_THAT(node.WaitForId(1), ElementsAre(1));
  node.Send({0}, 2);
  tcp::socket old_outgoing = acceptor.accept();
  old_outgoing.wait(tcp::socket::wait_read);

  const tcp::socket new_incoming = ConnectAsPeer(/*boot_id=*/2, EncodeMessage(3));
  EXPECT_THAT(node.WaitForId(3), ElementsAre(3));
  WaitForClose(old_incoming);
  WaitForClose(old_outgoing);
}

TEST_F(NodeRuntimeTest, LowerAddressRepliesOnTheAcceptedConnection) {
  TestNode node(GetOptions(0));
  tcp::socket socket(io_context);
  socket.connect(GetEndpoint(0));
  const std::string request = EncodeHandshake({kClusterId, 1, {1}, {0}}) + EncodeMessage(1);
  boost::asio::write(socket, boost::asio::buffer(request));
  ASSERT_THAT(node.WaitForId(1), ElementsAre(1));
  node.Send({1}, 2);
  std::string reply(EncodeMessage(2).size(), '\0');
  boost::asio::read(socket, boost::asio::buffer(reply));
  EXPECT_EQ(reply, EncodeMessage(2));
}

TEST_F(NodeRuntimeTest, HigherAddressReplacesASharedConnectionThatThePeerHasLost) {
  tcp::acceptor acceptor(io_context, GetEndpoint(0));
  TestNode node(GetOptions(1));
  node.Send({0}, 1);
  tcp::socket shared = acceptor.accept();
  boost::asio::write(shared, boost::asio::buffer(EncodeMessage(2)));
  ASSERT_THAT(node.WaitForId(2), ElementsAre(2));

  const tcp::socket replacement = ConnectAsPeer(/*boot_id=*/1, EncodeMessage(3));
  EXPECT_THAT(node.WaitForId(3), ElementsAre(3));
  WaitForClose(shared);
}

TEST_F(NodeRuntimeTest, LowerAddressReconnectsAfterThePeerRestarts) {
  TestNode lower(GetOptions(0));
  for (uint64_t id = 2; id <= 4; ++id) {
    TestNode higher(GetOptions(1));
    std::vector<uint64_t> received_ids;
    EXPECT_TRUE(SendUntilReceived(lower, higher, id, received_ids));
    higher.Send({0}, 1);
    EXPECT_THAT(lower.WaitForId(1), ElementsAre(1));
  }
}

TEST_F(NodeRuntimeTest, DamagedFrameClosesTheConnectionAndIsNotDelivered) {
  TestNode node(GetOptions(1));
  std::string damaged_frame = EncodeMessage(2);
  damaged_frame.back() ^= 1;
  tcp::socket socket = ConnectAsPeer(1, EncodeMessage(1) + damaged_frame + EncodeMessage(3));
  WaitForClose(socket);
  socket = ConnectAsPeer(1, EncodeMessage(4));
  EXPECT_THAT(node.WaitForId(4), ElementsAre(1, 4));
}

TEST_F(NodeRuntimeTest, DropsMessagesToABlockedPeerAndThenResumes) {
  constexpr size_t kPayloadBytes = 4 << 20;
  constexpr size_t kMessageCount = 2 * kMaxQueuedBytes / kPayloadBytes;
  TestNode sender(GetOptions(0));
  TestNode receiver(GetOptions(1));
  std::promise<void> release = receiver.BlockThread();
  for (size_t index = 0; index < kMessageCount; ++index) sender.Send({1}, 1, kPayloadBytes);
  release.set_value();
  std::vector<uint64_t> received_ids;
  EXPECT_TRUE(SendUntilReceived(sender, receiver, 2, received_ids));
  EXPECT_LT(std::ranges::count(received_ids, 1), kMessageCount);
}

TEST_F(NodeRuntimeTest, TimerRunsAfterMessagesThatArrivedWhileTheThreadWasBusy) {
  TestNode sender(GetOptions(0));
  TestNode receiver(GetOptions(1));
  sender.Send({1}, 1);
  ASSERT_THAT(receiver.WaitForId(1), ElementsAre(1));
  for (const Duration delay : {Duration(0), Duration(1000)}) {
    receiver.RunAndWait([&](Runtime& runtime) {
      runtime.Schedule(delay, [&] { receiver.RecordId(4); });
      // More than one read's worth of data.
      sender.Send({1}, 2, 40'000);
      sender.Send({1}, 3);
      std::this_thread::sleep_for(milliseconds(100));
    });
    EXPECT_THAT(receiver.WaitForId(4), ElementsAre(2, 3, 4));
  }
}

TEST_F(NodeRuntimeTest, TimersRunByDeadlineAndDoNotStarveMessages) {
  TestNode node(GetOptions(0));
  node.Post([&](Runtime& runtime) {
    const auto repeat = [&runtime](const auto& self) -> void {
      runtime.Schedule({}, [self] { self(self); });
    };
    repeat(repeat);
    runtime.Schedule(std::chrono::hours(1), [&] { node.RecordId(4); });
    runtime.Schedule({}, [&] { node.RecordId(1); });
    runtime.Schedule({}, [&] { node.RecordId(2); });
    runtime.Schedule(milliseconds(5), [&runtime] { runtime.Send({0}, CreateMessage(3)); });
  });
  EXPECT_THAT(node.WaitForId(3), ElementsAre(1, 2, 3));
}

TEST_F(NodeRuntimeTest, LanesAreSerialAndIndependent) {
  TestNode node(GetOptions(0));
  std::promise<void> release;
  node.Post([&](Runtime& runtime) {
    const auto record_id = [&](uint64_t id) {
      return [&node, id, service_thread = std::this_thread::get_id()] {
        EXPECT_EQ(std::this_thread::get_id(), service_thread);
        node.RecordId(id);
      };
    };
    runtime.RunInBackground(Lane::kBulkDisk, [&] { release.get_future().wait(); }, record_id(2));
    runtime.RunInBackground(Lane::kBulkDisk, [] {}, record_id(3));
    runtime.RunInBackground(Lane::kUrgentDisk, [] {}, record_id(1));
  });
  EXPECT_THAT(node.WaitForId(1), ElementsAre(1));
  release.set_value();
  EXPECT_THAT(node.WaitForId(3), ElementsAre(2, 3));
}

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

TEST_F(NodeRuntimeTest, TlsDeliversMessagesOfAllSizesInOrderAfterAFullSocket) {
  TestNode lower(GetTlsOptions(0));
  TestNode higher(GetTlsOptions(1));
  std::vector<uint64_t> ids(2000);
  std::iota(ids.begin(), ids.end(), 1);
  for (const NodeId destination : {0, 1}) {
    TestNode& sender = destination == 0 ? higher : lower;
    TestNode& receiver = destination == 0 ? lower : higher;
    sender.Send({destination}, 1);
    ASSERT_THAT(receiver.WaitForId(1), ElementsAre(1));
    std::promise<void> release = receiver.BlockThread();
    sender.RunAndWait([&](Runtime& runtime) {
      for (const uint64_t id : ids) {
        runtime.Send({destination}, CreateMessage(id, id % 100 == 0 ? id * 1000 : id * 9));
      }
    });
    release.set_value();
    EXPECT_EQ(receiver.WaitForId(ids.back()), ids);
  }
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

TEST_F(NodeRuntimeTest, TlsSendsTheRecordsOfAMessageInOnePacket) {
  tcp::acceptor acceptor(io_context, GetEndpoint(0));
  TestNode node(GetTlsOptions(1));
  node.Send({0}, 1);
  SocketStream stream(acceptor.accept());
  stream.StartTls(std::make_unique<TlsSession>(GetTlsOptions(0).tls, TlsSession::Side::kServer),
                  [](boost::system::error_code error) { EXPECT_FALSE(error); });
  io_context.run();
  const auto read_bytes = [&](size_t byte_count) {
    std::string bytes(byte_count, '\0');
    boost::asio::async_read(stream, boost::asio::buffer(bytes),
                            [](boost::system::error_code error, size_t) { EXPECT_FALSE(error); });
    io_context.restart();
    io_context.run();
    return CountReceivedDataSegments(stream.socket().native_handle());
  };
  const uint32_t segment_count = read_bytes(Handshake::kEncodedBytes + EncodeMessage(1).size());
  node.Send({0}, 2, 30'000);
  EXPECT_EQ(read_bytes(30'000), segment_count + 1);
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

TEST_F(NodeRuntimeTest, MemoryUtilizationIsRelativeToTheLimit) {
  NodeRuntimeOptions options = GetOptions(0);
  TestNode(options).RunAndWait([](Runtime& runtime) {
    EXPECT_GT(runtime.GetMemoryUtilization(), 0);
    EXPECT_LT(runtime.GetMemoryUtilization(), 1);
  });
  options.memory_limit_bytes = 4096;
  TestNode(options).RunAndWait(
      [](Runtime& runtime) { EXPECT_EQ(runtime.GetMemoryUtilization(), 1); });
}

TEST_F(NodeRuntimeTest, CountsRecentPeersAndClosesIdleConnections) {
  NodeRuntimeOptions options = GetOptions(0);
  options.idle_timeout = milliseconds(600);
  TestNode node(options);
  tcp::socket socket(io_context);
  socket.connect({boost::asio::ip::address_v4::loopback(), peers[0].port});
  const Handshake handshake{kClusterId, 1, {1, ServiceKind::kLog}, {0, ServiceKind::kLog}};
  boost::asio::write(socket, boost::asio::buffer(EncodeHandshake(handshake)));
  for (uint64_t id = 1; options.recent_peers->CountPeers() != 1; ++id) {
    boost::asio::write(socket, boost::asio::buffer(EncodeMessage(id)));
    ASSERT_THAT(node.WaitForId(id), ElementsAre(id));
  }
  WaitForClose(socket);
  node.RunAndWait(
      [](Runtime& runtime) { EXPECT_EQ(runtime.GetResourceUsage().recent_peer_count, 0); });
}

}  // namespace
}  // namespace spantree
