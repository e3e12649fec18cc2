#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace cuelock {

/// An immutable range of a reference-counted buffer, so that many ranges cost one allocation.
class SharedBytes {
 public:
  SharedBytes() = default;
  explicit SharedBytes(std::string bytes)
      : buffer_(std::make_shared<const std::string>(std::move(bytes))), view_(*buffer_) {}

  [[nodiscard]] std::string_view get_view() const { return view_; }
  [[nodiscard]] std::size_t size() const { return view_.size(); }

  /// `range` must be within this one.
  [[nodiscard]] SharedBytes share_range(std::string_view range) const {
    SharedBytes shared;
    if (range.empty()) return shared;
    shared.buffer_ = buffer_;
    shared.view_ = range;
    return shared;
  }
  /// Removes and returns at most `count` bytes from the front.
  SharedBytes take_prefix(std::size_t count) {
    auto prefix = share_range(view_.substr(0, count));
    view_.remove_prefix(prefix.size());
    return prefix;
  }

  bool operator==(const SharedBytes& other) const { return view_ == other.view_; }

 private:
  std::shared_ptr<const std::string> buffer_;
  std::string_view view_;
};

}  // namespace cuelock
