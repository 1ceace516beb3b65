#include "forest/tour_store.h"

namespace spantree {
namespace {

template <class Record>
RecordDirectory::IdReader MakeIdReader(const IndexPool<Record>& records) {
  return [&records](std::span<const uint32_t> indexes, uint64_t* ids) {
    for (size_t i = 0; i < indexes.size(); ++i) {
      PrefetchLine(&records[indexes[std::min(i + kPrefetchDistance, indexes.size() - 1)]]);
      ids[i] = records[indexes[i]].GetId();
    }
  };
}

// Removes the elements with a birth from `min_birth` on, and returns their indexes.
std::vector<uint32_t> TakeElements(Garbage::Elements& elements, Sequence min_birth) {
  std::vector<uint32_t> indexes;
  indexes.reserve(elements.size());
  std::erase_if(elements, [&](Garbage::Element element) {
    if (element.birth >= min_birth) indexes.push_back(element.index);
    return element.birth >= min_birth;
  });
  elements.shrink_to_fit();
  return indexes;
}

}  // namespace

size_t Garbage::GetByteCount() const {
  const auto count_bytes = [](const Elements& elements, size_t value_size) {
    return elements.size() * (value_size + sizeof(Element));
  };
  return count_bytes(chunks, sizeof(Chunk)) + count_bytes(groups, sizeof(Group)) +
         count_bytes(links, sizeof(StoredLink)) + count_bytes(sites, sizeof(StoredSite)) +
         count_bytes(moves, sizeof(Move));
}

// Site 0 is the root and link 0 the maximum of an empty path. No lookup by id finds them.
TourStore::TourStore() {
  links[0].SetKey(kEmptyPathKey);
  links[0].stamp = sites[0].stamp = 1;
}

uint32_t TourStore::FindPastContainer(const IndexPool<Container>& containers, uint32_t current_id,
                                      uint32_t member, Sequence sequence) const {
  Sequence undone_sequence = kMaxSequence + 1;
  for (MoveHandle handle = LoadAcquire(containers[current_id].last_move);
       handle >> 32 > sequence;) {
    const Move& move = moves[static_cast<uint32_t>(handle)];
    if (handle >> 32 < undone_sequence &&
        std::count(move.members.begin(), move.members.begin() + move.member_count, member) > 0) {
      undone_sequence = handle >> 32;
      current_id = move.source_id;
      handle = LoadAcquire(containers[current_id].last_move);
    } else {
      handle = move.previous;
    }
  }
  return current_id;
}

void TourStore::IndexRecords(std::span<const uint32_t> site_indexes,
                             std::span<const uint32_t> link_indexes) {
  site_directory.InsertIndexes(site_indexes, MakeIdReader(sites));
  link_directory.InsertIndexes(link_indexes, MakeIdReader(links));
}

TourStore::ReleaseFlag TourStore::AddVersion(Sequence sequence, size_t table_byte_count,
                                             Garbage garbage) {
  if (!versions_.empty()) {
    retained_bytes_ += garbage.GetByteCount() + versions_.back().table_byte_count;
    versions_.back().garbage.push_back(std::move(garbage));
  }
  versions_.push_back({sequence, table_byte_count, std::make_shared<std::atomic<bool>>(false)});
  return versions_.back().is_released;
}

void TourStore::CollectGarbage(size_t max_byte_count) {
  std::erase_if(versions_, [&](LiveVersion& version) {
    if (!*version.is_released) return false;
    retained_bytes_ -= version.table_byte_count;
    std::ranges::move(version.garbage, std::back_inserter(unchecked_garbage_));
    return true;
  });
  for (size_t byte_count = 0; byte_count < max_byte_count && !unchecked_garbage_.empty();
       unchecked_garbage_.pop_front()) {
    Garbage& garbage = unchecked_garbage_.front();
    const size_t old_byte_count = garbage.GetByteCount();
    byte_count += old_byte_count;
    const auto later =
        std::ranges::lower_bound(versions_, garbage.death, {}, &LiveVersion::sequence);
    const Sequence min_birth = later == versions_.begin() ? 0 : std::prev(later)->sequence + 1;
    const auto free_records = [&](auto& records, RecordDirectory& directory, auto& elements) {
      const std::vector<uint32_t> indexes = TakeElements(elements, min_birth);
      directory.EraseIndexes(indexes, MakeIdReader(records));
      records.FreeIndexes(indexes);
    };
    free_records(links, link_directory, garbage.links);
    free_records(sites, site_directory, garbage.sites);
    chunks.FreeIndexes(TakeElements(garbage.chunks, min_birth));
    groups.FreeIndexes(TakeElements(garbage.groups, min_birth));
    moves.FreeIndexes(TakeElements(garbage.moves, min_birth));
    retained_bytes_ -= old_byte_count - garbage.GetByteCount();
    if (garbage.GetByteCount() > 0) std::prev(later)->garbage.push_back(std::move(garbage));
  }
}

}  // namespace spantree
