#pragma once

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "showfile/show_file.h"
#include "support/core_fixtures.h"
#include "system/files.h"

namespace cuelock {

using fixtures::make_rig;

/// The rig of `cuelock init` with its default options.
inline Rig make_arena_rig() {
  Rig rig = make_rig(5, 48);
  rig.assets.clear();
  for (int index = 0; index < 16; ++index)
    rig.assets.push_back({fmt::format("asset-{}", index), 600});
  return rig;
}

inline std::string read_source_file(std::string_view path) {
  return read_file(std::filesystem::path(CUELOCK_SOURCE_DIRECTORY) / path).value();
}

template <typename Value>
std::string get_error(const Result<Value>& result) {
  return result ? "accepted" : result.error().message;
}

/// Throws the message of an error, so that a failed test shows it.
template <typename Value>
Value get_value(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return *std::move(result);
}

/// From 0 to `count` - 1, whatever the size of the test case.
template <typename Integer>
Integer draw_integer(Integer count) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<Integer>(0, count));
}

/// Replaces a few short ranges of `text` with bytes that its parsers distinguish.
inline std::string mutate_text(std::string text) {
  static const std::string kBytes = "019.,:;-\"'\n\t[]{}=%/ fe\xC3\xFF";
  for (int remaining = 1 + draw_integer(3); remaining > 0; --remaining) {
    const std::size_t offset = draw_integer(text.size());
    text.replace(offset, draw_integer(3), draw_integer(3), *rc::gen::elementOf(kBytes));
  }
  return text;
}

}  // namespace cuelock
