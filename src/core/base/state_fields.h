#pragma once

#include <tuple>

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are member names.
#define CUELOCK_BIND_FIELDS(...)                                                  \
  _Pragma("GCC diagnostic push")                                                  \
      _Pragma("GCC diagnostic ignored \"-Wshadow\"") auto& [__VA_ARGS__] = *this; \
  _Pragma("GCC diagnostic pop") return std::tie(__VA_ARGS__);

/// Exposes every data member of a class to wire/state_codec.h; an aggregate needs no such list. It
/// must follow the members. If the compiler reports too few names for a structured binding, a
/// member is missing here, and a stored snapshot would lose it.
#define CUELOCK_STATE_FIELDS(...)         \
 public:                                  \
  auto tie_fields() {                     \
    CUELOCK_BIND_FIELDS(__VA_ARGS__)      \
  }                                       \
  [[nodiscard]] auto tie_fields() const { \
    CUELOCK_BIND_FIELDS(__VA_ARGS__)      \
  }
// NOLINTEND(bugprone-macro-parentheses)
