#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace cuelock {

/// The width and the height of a clip, in the unit of a Region.
inline constexpr std::int32_t kRegionScale = 1'000'000;

/// The part of a clip that one surface of a canvas shows. The default value denotes the whole clip.
struct Region {
  std::int32_t left = 0;
  std::int32_t top = 0;
  std::int32_t right = 0;
  std::int32_t bottom = 0;

  [[nodiscard]] bool is_whole() const { return *this == Region(); }
  /// Whether it has an area, and lies within the clip.
  [[nodiscard]] bool is_valid() const {
    return left >= 0 && left < right && right <= kRegionScale && top >= 0 && top < bottom &&
           bottom <= kRegionScale;
  }
  bool operator==(const Region&) const = default;
};

/// The region of the rectangle at (`x`, `y`) on a canvas of `canvas_width` by `canvas_height`.
[[nodiscard]] Region make_region(std::int64_t x, std::int64_t y, std::int64_t width,
                                 std::int64_t height, std::int64_t canvas_width,
                                 std::int64_t canvas_height);

/// The pixels that a region touches in a frame, which is a square with one byte per pixel.
struct RegionRows {
  std::size_t first_offset = 0;
  std::size_t stride = 0;
  /// Of each row.
  std::size_t size = 0;
  std::size_t count = 0;

  [[nodiscard]] std::size_t get_offset(std::size_t row) const {
    return first_offset + (row * stride);
  }
};

[[nodiscard]] RegionRows locate_rows(const Region& region, std::size_t frame_bytes);

/// The pixels that `region` touches, row by row.
[[nodiscard]] std::string crop_frame(std::string_view frame, const Region& region);

}  // namespace cuelock
