#pragma once

// Reads and writes model structs in the Protocol Buffers encoding, with no message objects in
// between. One list of fields serves both directions, so they cannot disagree. Internal to wire/.

#include <boost/mp11/algorithm.hpp>
#include <boost/preprocessor/seq/for_each_i.hpp>
#include <boost/preprocessor/variadic/to_seq.hpp>
#include <memory>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <variant>

#include "model/status.h"

namespace cuelock::wire {

/// Specialised for each type that is one field. `encode` gives a varint, a Fixed64 or bytes.
template <typename Value>
struct Scalar;

struct Fixed64 {
  std::uint64_t value;
};

template <typename Value>
  requires std::integral<Value> || std::is_enum_v<Value>
struct Scalar<Value> {
  static std::uint64_t encode(Value value) { return static_cast<std::uint64_t>(value); }
  static Value decode(std::uint64_t value) { return static_cast<Value>(value); }
};

template <typename Tag, typename Integer>
struct Scalar<Tagged<Tag, Integer>> {
  using Value = Tagged<Tag, Integer>;
  static constexpr bool kIsRandom =
      std::same_as<Value, Incarnation> || std::same_as<Value, MediaVersion>;
  using Encoded = std::conditional_t<kIsRandom, Fixed64, std::uint64_t>;

  static Encoded encode(Value tagged) { return Encoded{static_cast<std::uint64_t>(tagged.value)}; }
  static Value decode(std::uint64_t value) { return Value(value); }
  static Value decode(Fixed64 fixed) { return Value(fixed.value); }
};

template <>
struct Scalar<Duration> {
  static std::uint64_t encode(Duration duration) { return duration.count(); }
  static Duration decode(std::uint64_t count) { return Duration(count); }
};

template <typename Scale>
struct Scalar<std::chrono::time_point<Scale, Duration>> {
  using Time = std::chrono::time_point<Scale, Duration>;
  static std::uint64_t encode(Time time) { return time.time_since_epoch().count(); }
  static Time decode(std::uint64_t count) { return Time(Duration(count)); }
};

template <>
struct Scalar<VoterSet> {
  static std::uint64_t encode(VoterSet set) { return set.to_ullong(); }
  static VoterSet decode(std::uint64_t bits) { return {bits}; }
};

template <>
struct Scalar<std::string> {
  static std::string_view encode(const std::string& text) { return text; }
  static std::string_view decode(std::string_view text) { return text; }
};

template <>
struct Scalar<SharedBytes> {
  static std::string_view encode(const SharedBytes& bytes) { return bytes.get_view(); }
  static SharedBytes decode(std::string_view bytes) { return SharedBytes(std::string(bytes)); }
};

template <>
struct Scalar<SurfaceSet> {
  static std::string_view encode(const SurfaceSet& set) { return set.get_bitmap(); }
  static SurfaceSet decode(std::string_view bitmap) { return SurfaceSet::from_bitmap(bitmap); }
};

template <typename Value>
concept IsScalar = requires { sizeof(Scalar<Value>); };
template <typename Value, typename Encoded>
concept IsEncodedAs = requires(Value value) {
  { Scalar<Value>::encode(value) } -> std::same_as<Encoded>;
};
template <typename Vector>
concept IsPacked = IsScalar<typename Vector::value_type> &&
                   !IsEncodedAs<typename Vector::value_type, std::string_view>;

/// Specialised for each struct. `visit_fields(model, visitor)` calls `visitor.visit_field` or
/// `visitor.visit_alternative` in ascending order of field number, and encodings have that order.
template <typename Model>
struct Schema;

/// The alternatives of a variant are numbered from 1.
template <typename... Alternatives>
struct Schema<std::variant<Alternatives...>> {
  static void visit_fields(auto& model, auto& visitor) {
    std::uint32_t number = 0;
    (visitor.template visit_alternative<Alternatives>(++number, model), ...);
  }
};

class FieldWriter {
 public:
  explicit FieldWriter(std::string& output) : output_(output), writer_(output) {}

  template <typename Value>
  void visit_field(std::uint32_t number, const Value& value) {
    if constexpr (IsScalar<Value>) {
      if (value != Value()) write_value(number, value);
    } else if constexpr (requires { *value; }) {
      if (value) write_value(number, *value);
    } else if constexpr (IsPacked<Value>) {
      if (value.empty()) return;
      write_delimited(number, [&] {
        for (const auto element : value)
          append_number(Scalar<typename Value::value_type>::encode(element));
      });
    } else if constexpr (std::ranges::range<Value>) {
      for (const auto& element : value) write_value(number, element);
    } else {
      write_value(number, value);
    }
  }

  template <typename Alternative>
  void visit_alternative(std::uint32_t number, const auto& variant) {
    if (const auto* value = std::get_if<Alternative>(&variant)) write_value(number, *value);
  }

 private:
  template <typename Value>
  void write_value(std::uint32_t number, const Value& value) {
    if constexpr (IsEncodedAs<Value, std::uint64_t>) {
      writer_.add_uint64(number, Scalar<Value>::encode(value));
    } else if constexpr (IsEncodedAs<Value, Fixed64>) {
      writer_.add_fixed64(number, Scalar<Value>::encode(value).value);
    } else if constexpr (IsScalar<Value>) {
      const auto bytes = Scalar<Value>::encode(value);
      writer_.add_bytes(number, bytes.data(), bytes.size());
    } else if constexpr (requires { *value; }) {
      write_value(number, *value);
    } else {
      write_delimited(number, [&] { Schema<Value>::visit_fields(value, *this); });
    }
  }

  /// The library's nested writer drops an empty message, which here may select an alternative.
  void write_delimited(std::uint32_t number, const auto& write_content) {
    writer_.add_bytes(number, "", 0);
    const auto start = output_.size();
    write_content();
    std::array<char, protozero::max_varint_length> length{};
    const auto length_bytes =
        protozero::add_varint_to_buffer(length.data(), output_.size() - start);
    output_[start - 1] = length[0];
    if (length_bytes > 1) output_.insert(start, &length[1], length_bytes - 1);
  }

  void append_number(std::uint64_t value) { protozero::add_varint_to_buffer(&output_, value); }
  void append_number(Fixed64 fixed) {
    output_.append(reinterpret_cast<const char*>(&fixed), sizeof fixed);
  }

  std::string& output_;
  protozero::pbf_writer writer_;
};

/// Throws protozero::exception on malformed input. Ignores fields after the last known one.
class FieldReader {
 public:
  explicit FieldReader(protozero::data_view bytes) : reader_(bytes) { advance_field(); }

  template <typename Value>
  void visit_field(std::uint32_t number, Value& value) {
    if constexpr (IsScalar<Value>) value = Value();
    for (; number_ == number; advance_field()) read_value(value);
  }

  template <typename Alternative>
  void visit_alternative(std::uint32_t number, auto& variant) {
    if (number_ == number) visit_field(number, variant.template emplace<Alternative>());
  }

 private:
  using WireType = protozero::pbf_wire_type;

  template <typename Value>
  void read_value(Value& value) {
    if constexpr (IsEncodedAs<Value, std::uint64_t>) {
      value = Scalar<Value>::decode(require_type(WireType::varint).get_uint64());
    } else if constexpr (IsEncodedAs<Value, Fixed64>) {
      value = Scalar<Value>::decode(require_type(WireType::fixed64).get_fixed64());
    } else if constexpr (IsScalar<Value>) {
      const auto bytes = require_type(WireType::length_delimited).get_view();
      value = Scalar<Value>::decode({bytes.data(), bytes.size()});
    } else if constexpr (requires { value.has_value(); }) {
      read_value(value.emplace());
    } else if constexpr (requires { value.use_count(); }) {
      auto target = std::make_shared<std::remove_const_t<typename Value::element_type>>();
      read_value(*target);
      value = std::move(target);
    } else if constexpr (IsPacked<Value>) {
      read_packed(value);
    } else if constexpr (std::ranges::range<Value>) {
      read_value(value.emplace_back());
    } else {
      FieldReader nested(require_type(WireType::length_delimited).get_view());
      Schema<Value>::visit_fields(value, nested);
    }
  }

  template <typename Element>
  void read_packed(std::vector<Element>& elements) {
    require_type(WireType::length_delimited);
    const auto append_all = [&](const auto& numbers) {
      for (const std::uint64_t number : numbers)
        elements.push_back(Scalar<Element>::decode(number));
    };
    if constexpr (IsEncodedAs<Element, Fixed64>) {
      append_all(reader_.get_packed_fixed64());
    } else {
      append_all(reader_.get_packed_uint64());
    }
  }

  protozero::pbf_reader& require_type(WireType type) {
    if (!reader_.has_wire_type(type)) throw protozero::unknown_pbf_wire_type_exception();
    return reader_;
  }
  void advance_field() { number_ = reader_.next() ? reader_.tag() : 0; }

  protozero::pbf_reader reader_;
  std::uint32_t number_ = 0;
};

template <typename Model>
std::string encode_fields(const Model& model) {
  // The buffer keeps its capacity, so the only allocation is the result's, at its exact size.
  constexpr std::size_t kMaxRetainedBytes = 1U << 20U;
  thread_local std::string buffer;
  buffer.clear();
  FieldWriter writer(buffer);
  Schema<Model>::visit_fields(model, writer);
  return buffer.size() > kMaxRetainedBytes ? std::exchange(buffer, {}) : buffer;
}

/// `model` must be default-constructed. Returns false if `bytes` is malformed.
template <typename Model>
[[nodiscard]] bool decode_fields(std::string_view bytes, Model& model) {
  try {
    FieldReader reader({bytes.data(), bytes.size()});
    Schema<Model>::visit_fields(model, reader);
    return true;
  } catch (const protozero::exception&) {
    return false;
  }
}

}  // namespace cuelock::wire

// NOLINTBEGIN(bugprone-macro-parentheses): the arguments are type and member names.
#define CUELOCK_FIELD(depth, first, index, name) visitor.visit_field(first + index, model.name);
/// Visits the named members of `model` with consecutive field numbers from `first`.
#define CUELOCK_FIELDS(first, ...) \
  BOOST_PP_SEQ_FOR_EACH_I(CUELOCK_FIELD, first, BOOST_PP_VARIADIC_TO_SEQ(__VA_ARGS__))

/// Followed by the body of `visit_fields`.
#define CUELOCK_CUSTOM_SCHEMA(Model)                      \
  template <>                                             \
  struct Schema<Model> {                                  \
    static void visit_fields(auto& model, auto& visitor); \
  };                                                      \
  void Schema<Model>::visit_fields([[maybe_unused]] auto& model, [[maybe_unused]] auto& visitor)
/// The fields are numbered from 1.
#define CUELOCK_SCHEMA(Model, ...) \
  CUELOCK_CUSTOM_SCHEMA(Model) {   \
    CUELOCK_FIELDS(1, __VA_ARGS__) \
  }
// NOLINTEND(bugprone-macro-parentheses)
