// The binary formats of requests and of messages between nodes. The decoders behind a frame's
// checksum reject input with InvariantViolation, but must be memory-safe all the same.
#include "cluster/codec/query_codec.h"
#include "cluster/codec/tour_codec.h"
#include "forest/delta.h"
#include "format/random_updates.h"
#include "fuzz/fuzz_target.h"
#include "graph/check.h"
#include "graph/link_codec.h"
#include "graph/random_splice.h"
#include "log/packed_updates.h"
#include "net/frame.h"

namespace spantree::fuzz {
namespace {

// Whatever decodes must survive a round trip.
template <auto kDecode, auto kEncode>
bool CheckCodec(std::string_view input) {
  const auto value = TryParse<InvariantViolation>([&] { return kDecode(input); });
  if (value) FUZZ_EXPECT(kDecode(kEncode(*value)) == value);
  return value.has_value();
}

std::string GenerateBinaryUpdates(Random& random) {
  return EncodeUpdates(GenerateUpdates(2, random()));
}

// Only a large request is packed.
std::string RepeatUpdates(std::string_view encoded) {
  std::string repeated(encoded);
  while (!repeated.empty() && repeated.size() < (64 << 10)) repeated += encoded;
  return repeated;
}

bool CheckBinaryUpdates(std::string_view input) {
  const auto count = TryParse<InputError>([&] { return ValidateEncodedUpdates(input); });
  if (!count) return false;
  const std::vector<Update> updates = DecodeUpdates(input);
  FUZZ_EXPECT(updates.size() == count && EncodeUpdates(updates) == input);
  for (const Update& update : updates) {
    FUZZ_EXPECT(Cost::Parse(update.link.cost.ToString()) == update.link.cost);
  }
  for (const std::string& request : {std::string(input), RepeatUpdates(input)}) {
    FUZZ_EXPECT(UnpackUpdates(PackUpdates(request)) == request);
  }
  return true;
}

std::string GeneratePackedUpdates(Random& random) {
  const Update put = Update::MakePut(MakeLink(random(), 2, 3, "4.5"));
  return PackUpdates(RepeatUpdates(EncodeUpdates({&put, 1})));
}

bool CheckPackedUpdates(std::string_view input) {
  const auto updates = TryParse<std::exception>([&] { return DecodePayload(input); });
  if (updates) FUZZ_EXPECT(UnpackUpdates(std::string(input)) == EncodeUpdates(*updates));
  return updates.has_value();
}

std::string EncodeMessage(const wire::Message& message) {
  FUZZ_EXPECT(message.ByteSizeLong() <= kMaxMessageBytes);
  const Frame frame = EncodeFrame(message);
  return {frame.bytes.get(), frame.byte_count};
}

std::string GenerateConnection(Random& random) {
  wire::Message message;
  message.set_request_id(random());
  message.mutable_checkpoint()->set_chunk(GenerateBinaryUpdates(random));
  return EncodeHandshake({.cluster_id = random(), .boot_id = random()}) + EncodeMessage(message);
}

bool CheckConnection(std::string_view input) {
  const auto copy = TryParse<ProtocolError>([&] {
    if (input.size() < Handshake::kEncodedBytes) throw ProtocolError("incomplete handshake");
    std::string bytes = EncodeHandshake(DecodeHandshake(input));
    while (bytes.size() < input.size()) {
      const std::string_view rest = input.substr(bytes.size());
      if (GetFrameBytes(rest) > rest.size()) throw ProtocolError("incomplete frame");
      bytes += EncodeMessage(DecodeFrame(rest.substr(0, GetFrameBytes(rest))));
    }
    return bytes;
  });
  FUZZ_EXPECT(!copy || copy == input);
  return copy.has_value();
}

std::vector<LabelledLink> GenerateLabelledLinks(Random& random) {
  std::vector<LabelledLink> links;
  for (const auto& [operation, link] : GenerateUpdates(3, random())) {
    links.push_back({GetKey(link), {TourPosition(random() % 100), TourPosition(random())}});
  }
  return links;
}

std::string GenerateCertificate(Random& random) {
  return EncodeList(GenerateLabelledLinks(random));
}

std::string GenerateDelta(Random& random) {
  const std::vector<LabelledLink> links = GenerateLabelledLinks(random);
  return EncodeDelta({.base_tour_hash = random(),
                      .removed_links = {LinkId(random()), LinkId(1)},
                      .added_links = {links.begin(), links.end()},
                      .repriced_links = {links[0].key},
                      .new_sites = {SiteId(random())}});
}

// The rank index of a step function is right only if its steps are in order.
void CheckLookups(const StepFunction& function) {
  for (const auto [start, value] : function.steps()) FUZZ_EXPECT(function.GetValue(start) == value);
}

std::string GenerateSplice(Random& random) {
  return EncodeSplice(MakeRandomSpliceWithGaps(random, 100'000, 10));
}

bool CheckSplice(std::string_view input) {
  const auto splice = TryParse<InvariantViolation>([&] { return DecodeSplice(input); });
  if (!splice) return false;
  CheckLookups(splice->offsets());
  const Splice copy = DecodeSplice(EncodeSplice(*splice));
  FUZZ_EXPECT(std::ranges::equal(copy.offsets().steps(), splice->offsets().steps()));
  FUZZ_EXPECT(ListLastSources(copy) == ListLastSources(*splice));
  return true;
}

std::string GenerateFragments(Random& random) {
  Fragments fragments{.count = 5, .tour_length = 100'000};
  std::vector<StepFunction::Step> steps;
  for (const uint32_t start : MakeRandomBoundaries(random, fragments.tour_length, 10)) {
    steps.push_back({start, static_cast<uint32_t>(random() % fragments.count)});
  }
  fragments.by_position = StepFunction(std::move(steps));
  fragments.dearer_links = {{MakeLink(random(), 0, 0, "1"), 1, 4}};
  return EncodeFragments(fragments);
}

bool CheckFragments(std::string_view input) {
  const auto fragments = TryParse<InvariantViolation>([&] { return DecodeFragments(input); });
  if (!fragments) return false;
  CheckLookups(fragments->by_position);
  const Fragments copy = DecodeFragments(EncodeFragments(*fragments));
  FUZZ_EXPECT(std::ranges::equal(copy.by_position.steps(), fragments->by_position.steps()));
  FUZZ_EXPECT(copy.count == fragments->count && copy.dearer_links == fragments->dearer_links);
  return true;
}

std::string GenerateQueries(Random& random) {
  return EncodeQueries(std::vector<Query>{TotalQuery{}, InTreeQuery{LinkId(random())},
                                          PathMaxQuery{SiteId(1), SiteId(random())}});
}

bool CheckQueries(std::string_view input) {
  const auto queries = TryParse<InvariantViolation>([&] { return DecodeQueries(input); });
  if (!queries) return false;
  const std::string encoded = EncodeQueries(*queries);
  FUZZ_EXPECT(EncodeQueries(DecodeQueries(encoded)) == encoded);
  return true;
}

}  // namespace

std::vector<Target> GetMessageTargets() {
  return {{"binary_updates", GenerateBinaryUpdates, CheckBinaryUpdates},
          {"packed_updates", GeneratePackedUpdates, CheckPackedUpdates},
          {"frames", GenerateConnection, CheckConnection},
          {"certificate", GenerateCertificate,
           CheckCodec<DecodeList<LabelledLink>, EncodeList<LabelledLink>>},
          {"delta", GenerateDelta, CheckCodec<DecodeDelta, EncodeDelta>},
          {"splice", GenerateSplice, CheckSplice},
          {"fragments", GenerateFragments, CheckFragments},
          {"queries", GenerateQueries, CheckQueries}};
}

}  // namespace spantree::fuzz
