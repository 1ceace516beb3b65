#include "cluster/codec/tour_codec.h"

#include <atomic>
#include <utility>

#include "graph/check.h"
#include "graph/link_codec.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

using Step = StepFunction::Step;

// Predicts the rank of a piece from those of the two pieces before it. The tour resumes after a
// piece that has moved away, so the next rank is close to the one before that piece's.
class RankPredictor {
 public:
  uint64_t EncodeRank(uint32_t rank) {
    const uint64_t code =
        std::min(2 * EncodeZigZag(rank - ranks_[0]), 2 * EncodeZigZag(rank - ranks_[1]) + 1);
    ranks_ = {uint64_t{rank} + 1, ranks_[0]};
    return code;
  }

  uint32_t DecodeRank(uint64_t code) {
    const auto rank = static_cast<uint32_t>(ranks_[code % 2] + DecodeZigZag(code / 2));
    ranks_ = {uint64_t{rank} + 1, ranks_[0]};
    return rank;
  }

 private:
  std::array<uint64_t, 2> ranks_{};
};

// A start that wraps around would make StepFunction write outside its index.
[[gnu::always_inline]] inline uint32_t AddLength(uint32_t start, uint64_t length) {
  SPANTREE_CHECK(length > 0 && length <= UINT32_MAX - start, "start={} length={}", start, length);
  return start + length;
}

// Writes the length of each of `steps` but the last.
void WriteLengths(std::span<const Step> steps, ColumnWriter& writer) {
  writer.WriteColumn(steps.size() - 1,
                     [&](size_t index) { return steps[index + 1].start - steps[index].start; });
}

// Stores each length as the start of the next step, for AccumulateLengths.
void ReadLengths(ColumnReader& reader, std::span<Step> steps) {
  reader.ReadColumn(steps.size() - 1, [&](size_t index, uint64_t length) {
    steps[index + 1].start = AddLength(0, length);
  });
}

void AccumulateLengths(std::span<Step> steps) {
  uint32_t start = steps[0].start = 0;
  for (Step& step : steps.subspan(1)) step.start = start = AddLength(start, step.start);
}

// Consecutive dearer links share the key of the heaviest of them.
size_t CountLinksPerBound(size_t dearer_link_count) { return dearer_link_count / 64 + 1; }

void WriteDearerLinks(std::span<const CrossingLink> links, ColumnWriter& writer) {
  const size_t links_per_bound = CountLinksPerBound(links.size());
  std::vector<LinkKey> bounds;
  for (size_t first = 0; first < links.size(); first += links_per_bound) {
    bounds.push_back(GetKey(links[std::min(first + links_per_bound, links.size()) - 1].link));
  }
  WriteList(bounds, writer);
  writer.WriteValue(links.size());
  writer.WriteChunks(links.size(), [&](size_t begin, size_t end, ColumnWriter& chunk) {
    const auto part = links.subspan(begin, end - begin);
    chunk.WriteColumn(part.size(), [&](size_t index) { return part[index].fragment_a; });
    chunk.WriteColumn(part.size(), [&](size_t index) {
      return EncodeZigZag(uint64_t{part[index].fragment_b} - part[index].fragment_a);
    });
  });
}

std::vector<CrossingLink> ReadDearerLinks(ColumnReader& reader) {
  const std::vector<LinkKey> bounds = ReadList<LinkKey>(reader);
  std::vector<CrossingLink> links(reader.ReadCount());
  const size_t links_per_bound = CountLinksPerBound(links.size());
  SPANTREE_CHECK(links.size() <= bounds.size() * links_per_bound, "link_count={} bound_count={}",
                 links.size(), bounds.size());
  reader.ReadChunks(links.size(), [&](size_t begin, size_t end, ColumnReader& chunk) {
    const auto part = std::span(links).subspan(begin, end - begin);
    chunk.ReadColumn(part.size(), [&](size_t index, uint64_t value) {
      const auto [cost, id] = bounds[(begin + index) / links_per_bound];
      part[index] = {{.id = id, .cost = cost}, static_cast<uint32_t>(value)};
    });
    chunk.ReadColumn(part.size(), [&](size_t index, uint64_t value) {
      part[index].fragment_b = part[index].fragment_a + DecodeZigZag(value);
    });
  });
  return links;
}

// The nesting of the fragments seen so far in a chunk, which encoder and decoder both track.
class FragmentNesting {
 public:
  explicit FragmentNesting(uint32_t next_fragment)
      : current_(next_fragment), next_fragment_(next_fragment) {}

  uint64_t EncodeFragment(uint32_t fragment) {
    uint64_t code = kFirstExplicitCode + EncodeZigZag(uint64_t{fragment} - current_);
    if (fragment == GetParent()) code = kParentCode;
    if (fragment == next_fragment_) code = kNewFragmentCode;
    MoveTo(fragment);
    return code;
  }

  uint32_t DecodeFragment(uint64_t code) {
    const uint32_t implied_fragment = code == kParentCode ? GetParent() : next_fragment_;
    MoveTo(code < kFirstExplicitCode ? implied_fragment
                                     : current_ + DecodeZigZag(code - kFirstExplicitCode));
    return current_;
  }

 private:
  static constexpr uint64_t kNewFragmentCode = 0;
  static constexpr uint64_t kParentCode = 1;
  static constexpr uint64_t kFirstExplicitCode = 2;

  uint32_t GetParent() const { return ancestors_.empty() ? 0 : ancestors_.back(); }

  void MoveTo(uint32_t fragment) {
    if (fragment == next_fragment_) {
      ancestors_.push_back(current_);
      ++next_fragment_;
    } else if (!ancestors_.empty()) {
      ancestors_.pop_back();
    }
    current_ = fragment;
  }

  std::vector<uint32_t> ancestors_;
  uint32_t current_;
  uint32_t next_fragment_;
};

}  // namespace

std::string EncodeSplice(const Splice& splice) {
  const std::span<const Step> steps = splice.offsets().steps();
  auto targets = GenerateValues(steps.size(), [&](uint32_t index) {
    return Step{steps[index].start + steps[index].value, index};
  });
  RadixSort(targets, [](Step target) { return target.start; });
  UninitializedVector<uint32_t> ranks(steps.size());
  ForEachIndex(steps.size(), [&](uint32_t rank) { ranks[targets[rank].value] = rank; });

  // The last piece is unbounded and does not move.
  ColumnWriter writer;
  writer.WriteValue(steps.size() - 1);
  writer.WriteChunks(steps.size() - 1, [&](size_t begin, size_t end, ColumnWriter& chunk) {
    RankPredictor predictor;
    chunk.WriteColumn(end - begin,
                      [&](size_t index) { return predictor.EncodeRank(ranks[begin + index]); });
    WriteLengths(steps.subspan(begin, end - begin + 1), chunk);
    chunk.WriteColumn(end - begin, [&](size_t index) {
      return steps[begin + index + 1].start - splice.GetLastSource(begin + index) - 1;
    });
    chunk.WriteColumn(end - begin, [&](size_t index) {
      const size_t piece = begin + index;
      return targets[ranks[piece] + 1].start - splice.GetLastSource(piece) - steps[piece].value - 1;
    });
  });
  return std::move(writer).TakeBytes();
}

Splice DecodeSplice(std::string_view encoded) {
  ColumnReader reader(encoded);
  const size_t piece_count = reader.ReadCount();
  UninitializedVector<Step> steps(piece_count + 1);  // At first, the values are ranks.
  LargeVector<uint32_t> targets(piece_count);        // By rank: first the lengths, then the starts.
  UninitializedVector<uint32_t> last_sources(piece_count + 1);  // At first, the pieces' lengths.
  reader.ReadChunks(piece_count, [&](size_t begin, size_t end, ColumnReader& chunk) {
    RankPredictor predictor;
    chunk.ReadColumn(end - begin, [&](size_t index, uint64_t code) {
      steps[begin + index].value = predictor.DecodeRank(code);
    });
    ReadLengths(chunk, std::span(steps).subspan(begin, end - begin + 1));
    chunk.ReadColumn(end - begin, [&](size_t index, uint64_t gap_length) {
      const uint32_t distance = steps[begin + index + 1].start;
      SPANTREE_CHECK(gap_length < distance, "gap_length={} distance={}", gap_length, distance);
      last_sources[begin + index] = distance - gap_length;
    });
    chunk.ReadColumn(end - begin, [&](size_t index, uint64_t gap_length) {
      const uint32_t distance = AddLength(last_sources[begin + index] - 1, gap_length + 1);
      const uint32_t rank = steps[begin + index].value;
      SPANTREE_CHECK(rank < piece_count, "rank={} piece_count={}", rank, piece_count);
      // Atomic, since damaged input may repeat a rank. Another rank then keeps the length 0.
      std::atomic_ref(targets[rank]).store(distance, std::memory_order_relaxed);
    });
  });
  AccumulateLengths(steps);
  uint32_t start = 0;
  for (uint32_t& target : targets) start = AddLength(start, std::exchange(target, start));
  ForEachIndex(piece_count, [&](size_t index) {
    steps[index].value = targets[steps[index].value] - steps[index].start;
    last_sources[index] += steps[index].start - 1;
  });
  SPANTREE_CHECK(start == steps.back().start, "last piece moves: source={} target={}",
                 steps.back().start, start);
  steps.back().value = 0;
  last_sources.back() = UINT32_MAX;
  return {std::move(steps), std::move(last_sources)};
}

std::string EncodeFragments(const Fragments& fragments) {
  const std::span<const Step> steps = fragments.by_position.steps();
  ColumnWriter writer;
  writer.WriteValue(fragments.count);
  writer.WriteValue(fragments.tour_length);
  writer.WriteValue(steps.size() - 1);
  writer.WriteValue(steps[0].value);
  writer.WriteChunks(steps.size() - 1, [&](size_t begin, size_t end, ColumnWriter& chunk) {
    const auto part = steps.subspan(begin, end - begin + 1);
    WriteLengths(part, chunk);
    // Fragments are numbered in preorder, so the first rise enters the chunk's first new one.
    const auto rise = std::ranges::adjacent_find(part, std::less(), &Step::value);
    const uint32_t next_fragment = rise == part.end() ? part[0].value : rise[1].value;
    chunk.WriteValue(next_fragment);
    FragmentNesting nesting(next_fragment);
    chunk.WriteColumn(end - begin,
                      [&](size_t index) { return nesting.EncodeFragment(part[index + 1].value); });
  });
  WriteDearerLinks(fragments.dearer_links, writer);
  return std::move(writer).TakeBytes();
}

uint64_t DecodeCutCount(std::string_view encoded_fragments) {
  return ColumnReader(encoded_fragments).ReadValue() - 1;
}

Fragments DecodeFragments(std::string_view encoded) {
  ColumnReader reader(encoded);
  Fragments fragments;
  fragments.count = reader.ReadValue();
  fragments.tour_length = reader.ReadValue();
  UninitializedVector<Step> steps(reader.ReadCount() + 1);
  steps[0].value = reader.ReadValue();
  reader.ReadChunks(steps.size() - 1, [&](size_t begin, size_t end, ColumnReader& chunk) {
    const auto part = std::span(steps).subspan(begin, end - begin + 1);
    ReadLengths(chunk, part);
    FragmentNesting nesting(chunk.ReadValue());
    chunk.ReadColumn(end - begin, [&](size_t index, uint64_t code) {
      part[index + 1].value = nesting.DecodeFragment(code);
    });
  });
  AccumulateLengths(steps);
  fragments.by_position = StepFunction::CompactSteps(steps);
  fragments.dearer_links = ReadDearerLinks(reader);
  return fragments;
}

}  // namespace spantree
