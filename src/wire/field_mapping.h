#pragma once

// Copies between a model struct and the Protocol Buffers message with the same field names. One
// list of fields serves both directions, so an encoder and its decoder cannot disagree. The
// direction is from the const argument to the other one. Internal to wire/.

#include <google/protobuf/arena.h>

#include <array>
#include <boost/preprocessor/seq/for_each.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "model/status.h"

namespace cuelock::wire {

/// Specialised for each type that is one scalar field, with `encode` and `decode`.
template <typename Value>
struct Scalar;

template <typename Value>
  requires std::integral<Value> || std::same_as<Value, std::string>
struct Scalar<Value> {
  static Value encode(const Value& value) { return value; }
  static Value decode(const Value& value) { return value; }
};

template <typename Value>
  requires std::is_enum_v<Value>
struct Scalar<Value> {
  static std::uint32_t encode(Value value) { return static_cast<std::uint32_t>(value); }
  static Value decode(std::uint32_t value) { return static_cast<Value>(value); }
};

template <typename Tag, typename Integer>
struct Scalar<Tagged<Tag, Integer>> {
  static Integer encode(Tagged<Tag, Integer> tagged) { return tagged.value; }
  static auto decode(Integer value) { return Tagged<Tag, Integer>(value); }
};

template <>
struct Scalar<Duration> {
  static std::int64_t encode(Duration duration) { return duration.count(); }
  static Duration decode(std::int64_t count) { return Duration(count); }
};

template <typename Scale>
struct Scalar<std::chrono::time_point<Scale, Duration>> {
  using Time = std::chrono::time_point<Scale, Duration>;
  static std::int64_t encode(Time time) { return time.time_since_epoch().count(); }
  static Time decode(std::int64_t count) { return Time(Duration(count)); }
};

template <>
struct Scalar<SurfaceSet> {
  static std::string encode(const SurfaceSet& set) { return std::string(set.get_bitmap()); }
  static SurfaceSet decode(const std::string& bitmap) { return SurfaceSet::from_bitmap(bitmap); }
};

template <>
struct Scalar<VoterSet> {
  static std::uint64_t encode(VoterSet set) { return set.to_ullong(); }
  static VoterSet decode(std::uint64_t bits) { return {bits}; }
};

template <typename Value>
concept IsScalar = requires { sizeof(Scalar<Value>); };

/// Specialised by CUELOCK_MAPPING for each struct and variant, with `copy(model, message)`.
template <typename Model>
struct Mapping;

template <std::ranges::range Vector>
struct Mapping<Vector> {
  using Element = std::ranges::range_value_t<Vector>;

  static void copy(const Vector& elements, auto& repeated) {
    for (const auto& element : elements) {
      if constexpr (IsScalar<Element>) {
        repeated.Add(Scalar<Element>::encode(element));
      } else {
        Mapping<Element>::copy(element, *repeated.Add());
      }
    }
  }
  static void copy(Vector& elements, const auto& repeated) {
    elements.reserve(repeated.size());
    for (const auto& encoded : repeated) {
      if constexpr (IsScalar<Element>) {
        elements.push_back(Scalar<Element>::decode(encoded));
      } else {
        Mapping<Element>::copy(elements.emplace_back(), encoded);
      }
    }
  }
};

/// The generated accessors of one field. They are generic lambdas, so only those that are called
/// need to exist.
template <typename Get, typename Set, typename Mutate, typename Has>
struct Accessors {
  Get get;
  Set set;
  Mutate mutate;
  Has has;
};
template <typename... Lambdas>
Accessors(Lambdas...) -> Accessors<Lambdas...>;

template <typename Field>
void copy_field(Field& field, auto& message, auto accessors) {
  using Value = std::remove_const_t<Field>;
  constexpr bool kEncoding = std::is_const_v<Field>;
  if constexpr (requires { field.has_value(); }) {
    if constexpr (!kEncoding) {
      if (accessors.has(message)) field.emplace();
    }
    if (field) copy_field(*field, message, accessors);
  } else if constexpr (requires { field.use_count(); }) {
    if constexpr (kEncoding) {
      if (field) copy_field(*field, message, accessors);
    } else if (accessors.has(message)) {
      const auto value = std::make_shared<std::remove_const_t<typename Value::element_type>>();
      copy_field(*value, message, accessors);
      field = value;
    }
  } else if constexpr (IsScalar<Value>) {
    if constexpr (kEncoding) {
      accessors.set(message, Scalar<Value>::encode(field));
    } else {
      field = Scalar<Value>::decode(accessors.get(message));
    }
  } else if constexpr (kEncoding) {
    Mapping<Value>::copy(field, *accessors.mutate(message));
  } else {
    Mapping<Value>::copy(field, accessors.get(message));
  }
}

template <typename Alternative, typename Variant>
void copy_alternative(Variant& variant, auto& message, auto accessors) {
  if constexpr (std::is_const_v<Variant>) {
    if (const auto* value = std::get_if<Alternative>(&variant))
      copy_field(*value, message, accessors);
  } else if (accessors.has(message)) {
    copy_field(variant.template emplace<Alternative>(), message, accessors);
  }
}

/// A message whose submessages live on the stack unless they are large.
template <typename Proto>
class StackMessage {
 public:
  Proto& operator*() { return *message_; }

 private:
  alignas(std::max_align_t) std::array<char, 8192> block_;
  google::protobuf::Arena arena_{block_.data(), block_.size()};
  Proto* message_ = google::protobuf::Arena::CreateMessage<Proto>(&arena_);
};

template <typename Proto, typename Model>
std::string serialize_as(const Model& model) {
  StackMessage<Proto> message;
  Mapping<Model>::copy(model, *message);
  return (*message).SerializeAsString();
}

template <typename Proto, typename Model>
std::optional<Model> parse_as(std::string_view bytes) {
  StackMessage<Proto> message;
  std::optional<Model> model;
  if ((*message).ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    Mapping<Model>::copy(model.emplace(), std::as_const(*message));
  }
  return model;
}

}  // namespace cuelock::wire

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are type and member names.
#define CUELOCK_ACCESSORS(name)                                                                    \
  Accessors {                                                                                      \
    [](const auto& owner) -> decltype(auto) { return owner.name(); },                              \
        [](auto& owner, auto&& value) { owner.set_##name(std::forward<decltype(value)>(value)); }, \
        [](auto& owner) { return owner.mutable_##name(); },                                        \
        [](const auto& owner) { return owner.has_##name(); }                                       \
  }
#define CUELOCK_FIELD(depth, data, name) copy_field(model.name, message, CUELOCK_ACCESSORS(name));
#define CUELOCK_FIELDS(...) \
  BOOST_PP_SEQ_FOR_EACH(CUELOCK_FIELD, _, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))
#define CUELOCK_ALTERNATIVE(variant, Type, name) \
  copy_alternative<Type>(variant, message, CUELOCK_ACCESSORS(name))

/// Followed by the body of `copy`.
#define CUELOCK_MAPPING(Model)                    \
  template <>                                     \
  struct Mapping<Model> {                         \
    static void copy(auto& model, auto& message); \
  };                                              \
  void Mapping<Model>::copy([[maybe_unused]] auto& model, [[maybe_unused]] auto& message)
#define CUELOCK_MAP_FIELDS(Model, ...) \
  CUELOCK_MAPPING(Model) {             \
    CUELOCK_FIELDS(__VA_ARGS__)        \
  }
// NOLINTEND(bugprone-macro-parentheses)
