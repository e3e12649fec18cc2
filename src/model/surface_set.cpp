#include "model/surface_set.h"

#include <bit>

namespace cuelock {

SurfaceSet SurfaceSet::from_bitmap(std::string_view bitmap) {
  SurfaceSet result;
  bitmap.copy(reinterpret_cast<char*>(result.words_.data()), sizeof result.words_);
  return result;
}

std::string_view SurfaceSet::get_bitmap() const {
  const std::string_view bitmap(reinterpret_cast<const char*>(words_.data()), sizeof words_);
  return bitmap.substr(0, bitmap.find_last_not_of('\0') + 1);
}

std::vector<SurfaceId> SurfaceSet::to_vector() const {
  std::vector<SurfaceId> surfaces;
  for (std::size_t index = 0; index < words_.size(); ++index) {
    for (auto word = words_[index]; word != 0; word &= word - 1) {
      surfaces.emplace_back((index * kWordBits) + std::countr_zero(word));
    }
  }
  return surfaces;
}

}  // namespace cuelock
