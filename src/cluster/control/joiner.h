// The only service of a node that has no id yet. It asks the seeds until one of them returns a map
// that lists this node's address. It asks for admission only if the seeds name a single cluster.
// Of several generations of that cluster, it joins the one with the most recoveries.
//
// The first seed creates that map, but only while it handles a request of `spantree cluster init`,
// which any waiting node forwards. No node stores such a request. Every seed must answer and have
// the same founding plan, and no waiting node may have evidence of a cluster.
#pragma once

#include <map>
#include <set>

#include "cluster/control/founder_table.h"
#include "cluster/control/membership_file.h"

namespace spantree {

class Joiner : public Service {
 public:
  // `callback` runs once. It gets an error only if the operator has to change the command.
  Joiner(Runtime& runtime, wire::JoinRequest request, Duration founding_delay,
         Callback<Membership> callback);

  void HandleMessage(Address sender, wire::Message message) override;

  // Makes one attempt to found the cluster. It never reports success, which only a member can do.
  // UNAVAILABLE says what the founding waits for, and the caller repeats the call.
  void RequestFounding(uint32_t request_id, const std::function<void(Error)>& callback);
  // What this node waits for, and the remedy.
  std::string DescribeWait() const;

 private:
  using Generation = std::pair<uint64_t, uint64_t>;  // As in JoinReply: forced_count and the id.

  struct Contact {
    wire::PeerAddress address;
    std::optional<uint64_t> boot_nonce;  // Present while it is ready to found with this node.
    std::string state = "it has not answered";
    bool has_replied = false;            // Or a call to it has timed out.
    std::optional<Error> refusal;        // Which only another command can end.
    std::optional<uint64_t> cluster_id;  // Of a member.
    Generation generation;               // The same.

    Error MakeWaitError() const;
  };

  TimePoint GetTime() const { return rpc_.runtime().GetTime(); }
  Duration GetUptime() const { return GetTime() - start_time_; }
  void AddContact(const wire::PeerAddress& address);
  void PollContact(Contact& contact);
  // `on_reply` runs after HandleReply. Its argument is empty if the call failed.
  void SendRequest(Contact& contact, const std::optional<wire::FoundingRequest>& founding,
                   std::function<void(const wire::JoinReply&)> on_reply);
  void HandleReply(Contact& contact, const Result<wire::Message>& result);
  void FinishIfAllRefuse();
  bool HasHeardAllContacts() const;
  std::set<uint64_t> ListClusters() const;
  bool IsOutdated(uint64_t cluster_id, const Generation& generation) const;
  void ChooseMembership(const wire::JoinReply& reply);
  void HandleRequest(const Caller& caller, const wire::JoinRequest& request);
  void HandleNotice(const wire::ClusterNotice& notice);
  void RecordCluster(uint64_t cluster_id, const wire::PeerAddress& member_address);
  void ReplyWithState(const Caller& caller, const wire::JoinRequest& request);
  bool HasOwnPlan(const wire::FoundingPlan& plan) const;
  bool IsFirstSeed() const;
  std::optional<Error> CheckOwnEvidence(uint32_t request_id) const;
  Error TryFoundCluster(const wire::JoinRequest& request);
  void ReportProgress();
  void FinishJoining();
  void Finish(Result<Membership> result);

  Rpc rpc_;
  wire::JoinRequest request_;
  Callback<Membership> callback_;  // Null once it has run.
  const TimePoint start_time_ = GetTime();
  std::map<AddressKey, Contact> contacts_;    // The seeds, and the senders of notices.
  std::optional<uint64_t> known_cluster_id_;  // Of the last member that sent a message.
  std::optional<wire::PeerAddress> notice_sender_;
  std::optional<Membership> membership_;  // With the newest map received.
  Generation membership_generation_;
  bool is_listed_twice_ = false;  // By different clusters.
  FounderTable founders_;
};

}  // namespace spantree
