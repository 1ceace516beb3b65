#include "cli/recovery_text.h"

#include <fmt/ranges.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json.hpp>

#include "cluster/topology/node_table.h"
#include "format/file_streams.h"
#include "io/checksum.h"
#include "recovery/recovery.h"

namespace spantree {
namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 1;
// Of a plan with catalog_version or rebuilds_forest, which release 0.2.0 would apply wrongly.
constexpr int kCheckpointBaseFormatVersion = 2;
constexpr std::string_view kSummaryType = "directory summary";
constexpr std::string_view kPlanType = "recovery plan";

std::string FormatChecksum(std::string_view bytes) {
  return fmt::format("{:016x}", ComputeChecksum(bytes));
}

std::string EncodeLine(std::string_view type, const std::string& bytes, int format_version) {
  return json::serialize(json::object{{"type", type},
                                      {"format_version", format_version},
                                      {"checksum", FormatChecksum(bytes)},
                                      {"data", boost::algorithm::hex_lower(bytes)}}) +
         '\n';
}

std::string DecodeLine(std::string_view type, const std::string& line) try {
  const json::value record = json::parse(line);
  if (const std::string_view actual_type = record.at("type").as_string(); actual_type != type) {
    throw InputError(fmt::format("it is a {}", actual_type));
  }
  if (const json::value& version = record.at("format_version");
      version != kFormatVersion && version != kCheckpointBaseFormatVersion) {
    throw InputError(
        fmt::format("it has format version {}, but this program reads up to version {}",
                    json::serialize(version), kCheckpointBaseFormatVersion));
  }
  std::string bytes = boost::algorithm::unhex(json::value_to<std::string>(record.at("data")));
  if (record.at("checksum").as_string() != FormatChecksum(bytes)) {
    throw InputError("it is damaged, as its checksum shows");
  }
  return bytes;
} catch (const InputError&) {
  throw;
} catch (const std::exception&) {
  throw InputError("it is damaged, or was not written by `spantree recover`");
}

template <class Message>
std::vector<Message> ReadMessages(std::string_view type, const std::filesystem::path& path) {
  std::ifstream input = OpenInputFile(path);
  try {
    std::vector<Message> messages;
    for (std::string line; std::getline(input >> std::ws, line);) {
      if (!messages.emplace_back().ParseFromString(DecodeLine(type, line))) {
        throw InputError("its data is malformed");
      }
    }
    if (messages.empty()) throw InputError(input.bad() ? std::strerror(errno) : "it is empty");
    return messages;
  } catch (const InputError& error) {
    throw InputError(fmt::format("cannot read {} as a {}: {}", path.native(), type, error.what()));
  }
}

std::string FormatNode(const wire::NodeInfo& node) {
  return fmt::format("node {} ({})", node.id(), FormatAddress(node.address()));
}

std::string DescribeSurvivor(const wire::RecoveryPlan& plan,
                             const wire::RecoveryPlan::Survivor& survivor) {
  const wire::NodeInfo& node = *FindNode(plan.placement(), survivor.node());
  std::string text = "  " + FormatNode(node);
  if (node.id() == plan.source_node() && !plan.has_catalog_version())
    text += "; the cluster continues its log";
  if (survivor.has_corrupt_log()) text += "; its log is damaged, and is read up to the damage";
  if (survivor.has_seen_lost_entries()) {
    text +=
        "; it has seen entries that the continued log lacks, and any writes in them are lost, "
        "whatever their versions";
  }
  if (survivor.renames_log()) text += "; its log files are renamed to *.diverged";
  if (survivor.is_reactivated())
    text += "; its drain or removal is cancelled, as too few nodes remain";
  if (survivor.has_new_roles()) text += "; its roles become " + FormatRoles(GetRoles(node));
  return text + '\n';
}

// Returns an empty string if nothing indicates a loss.
std::string DescribeLossEvidence(const wire::RecoveryPlan& plan) {
  if (plan.max_seen_version() > plan.kept_version()) {
    return fmt::format("WRITES WILL BE LOST: a survivor has seen version {}",
                       plan.max_seen_version());
  }
  if (plan.has_catalog_version()) return "WRITES MAY BE LOST: no log reaches the checkpoints";
  if (std::ranges::any_of(plan.survivors(), &wire::RecoveryPlan::Survivor::has_seen_lost_entries)) {
    return "WRITES MAY BE LOST: a survivor has seen log entries that the continued log lacks";
  }
  if (!HasLostLogMajority(plan)) return "";
  return fmt::format(
      "WRITES MAY BE LOST: {} of the {} log members (node ids {}) have no intact log among the "
      "survivors{}",
      plan.lost_voters_size(), plan.previous_voter_count(), fmt::join(plan.lost_voters(), ", "),
      plan.is_changing_voters() ? ", and a change of the members was in progress" : "");
}

std::string DescribeKeptWrites(const wire::RecoveryPlan& plan) {
  const std::string evidence = DescribeLossEvidence(plan);
  const bool are_slots_verified = plan.unverified_slots().empty();
  if (evidence.empty() && !are_slots_verified) {
    return fmt::format("The continued log ends at version {}.", plan.kept_version());
  }
  if (evidence.empty()) {
    return fmt::format(
        "The writes through version {} are kept.\nThe survivors show no loss. Other writes can "
        "exist only if a directory is an outdated copy, or if the log has moved to other nodes; "
        "such writes are lost.",
        plan.kept_version());
  }
  const auto witness = std::ranges::find_if(
      plan.survivors(), &wire::RecoveryPlan::Survivor::has_seen_discarding_recovery);
  if (witness != plan.survivors().end()) {
    return fmt::format(
        "{}.\nDISCARDED WRITES MAY RETURN: the files of node {} show an earlier recovery that the "
        "continued log has missed. The writes that it discarded are served again if this log has "
        "them. Treat every write since that recovery as lost, whatever its version, although "
        "checkpoints may keep some. To keep the result of that recovery, continue the log of a "
        "node that took part in it, or restore a backup.",
        evidence, witness->node());
  }
  if (plan.has_catalog_version()) {
    return fmt::format(
        "The cluster continues the slot checkpoints, so the links of version {0} are kept.\n{1}. "
        "Treat every write after version {0} as lost, even if it was acknowledged.\nSITE NAMES AND "
        "OFFSETS ARE LOST: the site names, and the offsets of sources and imports, return to "
        "version {2}. A site without its name is shown by its id until a write uses the name "
        "again. A source or import repeats its later records.",
        plan.kept_version(), evidence, plan.catalog_version());
  }
  std::string text = fmt::format(
      "The continued log's writes through version {0} are kept{2}.\n{1}. Treat every write after "
      "version {0} as lost, even if it was acknowledged.",
      plan.committed_version(), evidence,
      are_slots_verified ? "" : " only if the checkpoints below are correct");
  if (plan.committed_version() == plan.kept_version()) return text;
  return text + fmt::format(
                    " That log's later entries, through version {}, are applied too, but other "
                    "writes may have been acknowledged with their versions.",
                    plan.kept_version());
}

using UnverifiedSlot = wire::RecoveryPlan::UnverifiedSlot;

std::string DescribeUnverifiedSlots(const wire::RecoveryPlan& plan) {
  if (plan.unverified_slots().empty()) return "";
  std::string text =
      "LINKS MAY BE WRONG: these slots have checkpoints of an earlier release that cannot be "
      "verified, since too few replicas remain for a comparison:\n";
  for (const UnverifiedSlot& slot : plan.unverified_slots()) {
    text += fmt::format(
        "  slot {}: found on nodes {}, missing from nodes {}; {}\n", slot.slot(),
        fmt::join(slot.nodes(), ", "), fmt::join(slot.missing_nodes(), ", "),
        slot.cause() == UnverifiedSlot::FORCED_RECOVERY
            ? "it may have writes that a forced recovery of release 0.1.0 discarded, and lack "
              "acknowledged ones"
            : "it is empty and may be another slot's, in which case this slot's links are lost");
  }
  return text +
         "The cluster would serve those links, and the tree that follows from them. To avoid that, "
         "make a plan that includes the missing nodes, or restore a backup into a new cluster. "
         "Otherwise compare `spantree export --graph` with your source data after the recovery.\n";
}

json::object FormatUnverifiedSlot(const UnverifiedSlot& slot) {
  return {{"slot", slot.slot()},
          {"cause", slot.cause() == UnverifiedSlot::FORCED_RECOVERY ? "forced_recovery"
                                                                    : "unnamed_empty_file"},
          {"nodes", json::value_from(slot.nodes())},
          {"missing_nodes", json::value_from(slot.missing_nodes())}};
}

}  // namespace

std::string EncodeSummary(const wire::DirectorySummary& summary) {
  return EncodeLine(kSummaryType, summary.SerializeAsString(), kFormatVersion);
}

std::string EncodePlan(const wire::RecoveryPlan& plan) {
  return EncodeLine(kPlanType, plan.SerializeAsString(),
                    NeedsCurrentRelease(plan) ? kCheckpointBaseFormatVersion : kFormatVersion);
}

std::vector<wire::DirectorySummary> ReadSummaryFile(const std::filesystem::path& path) {
  return ReadMessages<wire::DirectorySummary>(kSummaryType, path);
}

wire::RecoveryPlan ReadPlanFile(const std::filesystem::path& path) {
  const auto plans = ReadMessages<wire::RecoveryPlan>(kPlanType, path);
  if (plans.size() == 1) return plans.front();
  throw InputError(
      fmt::format("{} has {} recovery plans; expected 1", path.native(), plans.size()));
}

std::string DescribePlan(const wire::RecoveryPlan& plan) {
  std::string text = fmt::format("Cluster {} continues as generation {}, with these nodes:\n",
                                 plan.history().cluster_id(), plan.generation_id());
  for (const auto& survivor : plan.survivors()) text += DescribeSurvivor(plan, survivor);
  if (!plan.removed_nodes().empty()) {
    text +=
        "These nodes are removed. Keep them stopped; they can join again with empty data "
        "directories:\n";
  }
  for (const wire::NodeInfo& node : plan.removed_nodes()) text += "  " + FormatNode(node) + '\n';
  return text + fmt::format("\n{}\n{}All sessions end, and the versions skip to {}.\n",
                            DescribeKeptWrites(plan), DescribeUnverifiedSlots(plan),
                            plan.first_version());
}

std::string FormatPlanReportAsJson(const wire::RecoveryPlan& plan) {
  json::array unverified_slots;
  for (const UnverifiedSlot& slot : plan.unverified_slots())
    unverified_slots.push_back(FormatUnverifiedSlot(slot));
  const bool is_lossless = DescribeLossEvidence(plan).empty() && unverified_slots.empty();
  return json::serialize(json::object{{"shows_no_loss", is_lossless},
                                      {"unverified_slots", std::move(unverified_slots)},
                                      {"report", DescribePlan(plan)}}) +
         '\n';
}

}  // namespace spantree
