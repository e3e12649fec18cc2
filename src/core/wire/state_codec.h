#pragma once

// Encodes every field of a value, without a schema. The layout follows the C++ types, so only the
// same build can decode it. A type that this file cannot encode is a compile error: give a class
// CUELOCK_STATE_FIELDS.

#include <bitset>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <map>
#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>
#include <variant>

#include "base/shared_bytes.h"
#include "model/surface_set.h"

namespace cuelock {

/// True for a pointer that is not stored. The owner of the value restores it.
template <typename Value>
inline constexpr bool kIsRelinkedPointer = false;

namespace wire {

template <typename Value>
concept IsStateInteger = std::integral<Value> || std::is_enum_v<Value>;
template <typename Value>
concept IsTagged = std::same_as<Value, decltype(Value() + Value().value)>;
template <typename Value>
concept IsTimePoint = requires(Value time) { time.time_since_epoch(); };
template <typename Value>
concept IsDuration = requires { typename Value::period; } && !IsTimePoint<Value>;
template <typename Value>
concept IsBitset = requires(Value bits) { bits.to_ullong(); };
template <typename Value>
concept IsVariant = requires { std::variant_size<Value>::value; };
/// A pair, a tuple or an array.
template <typename Value>
concept IsTuple = requires { std::tuple_size<Value>::value; };

/// The members of a tuple, of a class with CUELOCK_STATE_FIELDS or of an aggregate.
template <typename Value>
void visit_members(Value& value, const auto& visit) {
  if constexpr (IsTuple<std::remove_const_t<Value>>) {
    std::apply([&](auto&... members) { (visit(members), ...); }, value);
  } else if constexpr (requires { value.tie_fields(); }) {
    const auto members = value.tie_fields();
    visit_members(members, visit);
  } else {
    static_assert(std::is_aggregate_v<Value>, "this class needs CUELOCK_STATE_FIELDS");
    boost::pfr::for_each_field(value, [&](auto& member) { visit(member); });
  }
}

class StateWriter {
 public:
  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (IsStateInteger<Value>) {
      protozero::add_varint_to_buffer(&bytes_, static_cast<std::uint64_t>(value));
    } else if constexpr (IsTagged<Value>) {
      write_value(value.value);
    } else if constexpr (IsTimePoint<Value>) {
      write_value(value.time_since_epoch());
    } else if constexpr (IsDuration<Value>) {
      write_value(value.count());
    } else if constexpr (IsBitset<Value>) {
      write_value(value.to_ullong());
    } else if constexpr (std::same_as<Value, std::string>) {
      write_bytes(value);
    } else if constexpr (std::same_as<Value, SharedBytes>) {
      write_bytes(value.get_view());
    } else if constexpr (std::same_as<Value, SurfaceSet>) {
      write_bytes(value.get_bitmap());
    } else if constexpr (IsVariant<Value>) {
      write_value(value.index());
      std::visit([&](const auto& alternative) { write_value(alternative); }, value);
    } else if constexpr (std::is_pointer_v<Value>) {
      static_assert(kIsRelinkedPointer<Value>);
    } else if constexpr (requires { *value; }) {
      write_value(static_cast<bool>(value));
      if (value) write_value(*value);
    } else if constexpr (requires { typename Value::hasher; }) {
      // Equal values have equal encodings.
      write_value(std::map(value.begin(), value.end()));
    } else if constexpr (std::ranges::range<Value> && !IsTuple<Value>) {
      write_value(value.size());
      for (const auto& element : value) write_value(element);
    } else {
      visit_members(value, [&](const auto& member) { write_value(member); });
    }
  }

  [[nodiscard]] std::string take_bytes() { return std::move(bytes_); }

 private:
  void write_bytes(std::string_view bytes) {
    write_value(bytes.size());
    bytes_ += bytes;
  }

  std::string bytes_;
};

/// Throws protozero::exception on malformed input.
class StateReader {
 public:
  explicit StateReader(std::string_view bytes) : bytes_(bytes) {}

  template <typename Value>
  void read_value(Value& value) {
    if constexpr (IsStateInteger<Value> || IsTagged<Value> || IsDuration<Value> ||
                  IsBitset<Value>) {
      value = static_cast<Value>(read_integer());
    } else if constexpr (IsTimePoint<Value>) {
      value = Value(typename Value::duration(read_integer()));
    } else if constexpr (std::same_as<Value, std::string> || std::same_as<Value, SharedBytes>) {
      value = Value(std::string(read_bytes()));
    } else if constexpr (std::same_as<Value, SurfaceSet>) {
      value = SurfaceSet::from_bitmap(read_bytes());
    } else if constexpr (IsVariant<Value>) {
      boost::mp11::mp_with_index<std::variant_size_v<Value>>(
          read_count(std::variant_size_v<Value> - 1),
          [&](auto index) { read_value(value.template emplace<index>()); });
    } else if constexpr (std::is_pointer_v<Value>) {
      value = nullptr;
    } else if constexpr (requires { *value; }) {
      read_optional(value);
    } else if constexpr (std::ranges::range<Value> && !IsTuple<Value>) {
      read_container(value);
    } else {
      visit_members(value, [&](auto& member) { read_value(member); });
    }
  }

  [[nodiscard]] bool is_at_end() const { return bytes_.empty(); }

 private:
  template <typename Value>
  void read_optional(Value& value) {
    value.reset();
    if (read_count(1) == 0) return;
    if constexpr (requires { value.has_value(); }) {
      read_value(value.emplace());
    } else {
      auto target = std::make_shared<std::remove_const_t<typename Value::element_type>>();
      read_value(*target);
      value = std::move(target);
    }
  }

  template <typename Container>
  void read_container(Container& container) {
    container.clear();
    for (auto count = read_count(bytes_.size()); count > 0; --count) {
      if constexpr (requires { typename Container::mapped_type; }) {
        typename Container::key_type key{};
        read_value(key);
        read_value(container[key]);
      } else {
        typename Container::value_type element{};
        read_value(element);
        container.insert(container.end(), std::move(element));
      }
    }
  }

  std::uint64_t read_integer() {
    const char* next = bytes_.data();
    const auto integer = protozero::decode_varint(&next, std::to_address(bytes_.end()));
    bytes_.remove_prefix(next - bytes_.data());
    return integer;
  }
  std::size_t read_count(std::size_t maximum) {
    const auto count = read_integer();
    if (count > maximum) throw protozero::invalid_length_exception();
    return count;
  }
  std::string_view read_bytes() {
    const auto byte_count = read_integer();
    if (byte_count > bytes_.size()) throw protozero::end_of_buffer_exception();
    const auto bytes = bytes_.substr(0, byte_count);
    bytes_.remove_prefix(byte_count);
    return bytes;
  }

  std::string_view bytes_;
};

}  // namespace wire

template <typename Value>
[[nodiscard]] std::string encode_state(const Value& value) {
  wire::StateWriter writer;
  writer.write_value(value);
  return writer.take_bytes();
}

/// Replaces every field of `value`. Returns false if `bytes` is malformed.
template <typename Value>
[[nodiscard]] bool decode_state(std::string_view bytes, Value& value) {
  try {
    wire::StateReader reader(bytes);
    reader.read_value(value);
    return reader.is_at_end();
  } catch (const protozero::exception&) {
    return false;
  }
}

}  // namespace cuelock
