#include "model/surface_set.h"

#include <climits>

namespace cuelock {

SurfaceSet SurfaceSet::from_bitmap(std::string_view bitmap) {
  SurfaceSet result;
  bitmap.copy(reinterpret_cast<char*>(result.words_.data()), sizeof result.words_);
  return result;
}

std::string_view SurfaceSet::get_bitmap() const {
  auto word_count = words_.size();
  while (word_count > 1 && words_[word_count - 1] == 0) --word_count;
  const std::size_t zero_byte_count = std::countl_zero(words_[word_count - 1]) / CHAR_BIT;
  return {reinterpret_cast<const char*>(words_.data()),
          (word_count * sizeof(std::uint64_t)) - zero_byte_count};
}

std::vector<SurfaceId> SurfaceSet::to_vector() const {
  std::vector<SurfaceId> surfaces;
  visit_members([&](SurfaceId surface) { surfaces.push_back(surface); });
  return surfaces;
}

SurfaceId SurfaceSet::get_first() const {
  const auto* word = std::ranges::find_if(words_, std::identity());
  return SurfaceId(((word - words_.begin()) * kWordBits) + std::countr_zero(*word));
}

}  // namespace cuelock
