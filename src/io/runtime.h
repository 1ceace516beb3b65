// The only source of time, randomness, messages, threads and files for protocol code, so that the
// simulator can run that code unchanged.
//
// A node runs six services. Each has its own Runtime, thread and connections. All methods and
// callbacks run on that thread, except the `work` of RunInBackground. After a service is destroyed
// none of its callbacks runs.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "io/file_system.h"
#include "wire/message.pb.h"

namespace spantree {

class MemoryAccount;

using NodeId = uint32_t;  // Assigned when the node joins, and never reused.
using Duration = std::chrono::microseconds;
// Monotonic, and not comparable between nodes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Task = std::function<void()>;

enum class ServiceKind : uint8_t { kLog, kForest, kShard, kGateway, kQuery, kMonitor };
// The services that have a directory and report to the controller.
inline constexpr std::initializer_list<ServiceKind> kServiceKinds = {
    ServiceKind::kLog, ServiceKind::kForest, ServiceKind::kShard, ServiceKind::kGateway};
inline constexpr std::initializer_list<ServiceKind> kAllServiceKinds = {
    ServiceKind::kLog,     ServiceKind::kForest, ServiceKind::kShard,
    ServiceKind::kGateway, ServiceKind::kQuery,  ServiceKind::kMonitor};

// Ids from here on are not members. An alias stands for whichever node listens at one address. The
// receiver of a message to an alias sees a temporary id as the sender, and can only reply to it.
inline constexpr NodeId kFirstAliasId = 0x8000'0000;
inline constexpr NodeId kFirstTemporaryId = 0xC000'0000;

struct Address {
  NodeId node = 0;
  ServiceKind service = ServiceKind::kLog;

  friend auto operator<=>(const Address&, const Address&) = default;
};

// Each lane of a service runs its work serially, in order, and independently of the other lanes.
enum class Lane : uint8_t {
  kUrgentDisk,     // Log appends, and the reads of a checkpoint that a peer awaits.
  kBulkDisk,       // Checkpoints and catch-up reads.
  kCompute,        // Compaction, at a lower scheduling priority.
  kSecondCompute,  // Short compactions during a long one, at the same lower priority.
  kQuery,          // Lookups in slot snapshots, at the same lower priority.
  kQueryStep,      // The origin's steps of slot queries, at the same lower priority.
  kSlotTask,       // Searches in slot snapshots, at the same lower priority.
  kExport,         // The pages of exports, at the same lower priority.
  kLongPath,       // Tree paths that would delay the work of kQuery, at the same lower priority.
  kTreeSnapshot,   // The copies of tree snapshots, at the same lower priority.
  kSubtree,        // The sums of subtrees, at the same lower priority.
  kIndex,          // The last epoch's path index or the log's snapshot, at the service's priority.
  kEpoch,          // The stages of an epoch, at the priority of the service.
  kRouting,        // Encoding for the shards or the log, at the priority of the service.
  kLabel,          // The labels of loading slots, at the priority of the service.
};
inline constexpr size_t kLaneCount = static_cast<size_t>(Lane::kLabel) + 1;

// The units of work whose duration the simulator models.
enum class Computation : uint8_t {
  kCutSearch,    // The search of one slot for the replacement of one cut link.
  kTreeChange,   // The addition or removal of one link by a forest replica.
  kCut,          // The lookup of one update among the tree links.
  kRouting,      // The assignment of one update to its slot.
  kClassify,     // The classification of one update's link.
  kMerge,        // One cut link's share in a merge of certificates.
  kPlan,         // One update's share in the planning of a delta.
  kSessionCopy,  // The decoding and encoding of one session for a snapshot of the log.
  kSlotSort,     // The sorting of one slot's links by its loader.
};

// The messages of one service to and from other nodes.
struct NetworkCounters {
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t sent_messages = 0;
};

struct ResourceUsage {
  Duration process_cpu_time{};
  uint64_t peak_resident_bytes = 0;  // Of the process.
  uint64_t recent_peer_count = 0;    // The nodes with which the process has a recent connection.
  NetworkCounters network;
};

class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Address GetAddress() const = 0;
  virtual TimePoint GetTime() const = 0;  // A lane may call it too.
  // The wall clock, which can be wrong and can jump.
  virtual int64_t GetUnixTimeMs() const = 0;
  // Uniform, and different after every restart.
  virtual uint64_t GetRandom() = 0;

  // Never blocks. A message may be lost, delayed, duplicated or reordered, but not altered.
  virtual void Send(Address destination, wire::Message message) = 0;
  // Applies to all services of the node. Messages to a node without an address may be lost.
  virtual void SetPeerAddress(NodeId node, const wire::PeerAddress& address) = 0;
  // With a zero delay, `task` runs after the messages that have already arrived.
  virtual void Schedule(Duration delay, Task task) = 0;
  // Runs `work` on another thread, then `done` on the service's thread. An exception that leaves
  // `work`, like one that leaves any callback, terminates the node.
  virtual void RunInBackground(Lane lane, Task work, Task done) = 0;
  // The calling thread, which may be a lane, has done `count` units of `computation`. The simulator
  // keeps that thread busy for their duration.
  virtual void RecordComputation(Computation /*computation*/, uint64_t /*count*/) {}

  virtual FileSystem& GetFileSystem() = 0;
  // The fraction in [0, 1] of the node's memory limit that is in use. Callable a few times a
  // second.
  virtual double GetMemoryUtilization() = 0;
  virtual uint64_t GetMemoryLimitBytes() const = 0;
  // The same for all services of the node.
  virtual const std::shared_ptr<MemoryAccount>& GetMemoryAccount() const = 0;
  // For metrics only. Zero unless the runtime measures it.
  virtual ResourceUsage GetResourceUsage() { return {}; }
};

class Service {
 public:
  virtual ~Service() = default;

  virtual void HandleMessage(Address sender, wire::Message message) = 0;
};

}  // namespace spantree
