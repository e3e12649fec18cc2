#pragma once

#include <span>

#include "osc/osc_codec.h"

namespace cuelock {

/// Consumes the address segments and the arguments of one message from left to right. It keeps the
/// first error, so that a translator checks once, at its end.
class OscMessageReader {
 public:
  /// `message` must outlive the reader and the views that it returns.
  explicit OscMessageReader(const OscMessage& message)
      : address_(message.address), arguments_(message.arguments) {}

  /// Consumes `path`, such as "/chase/arm", if the address continues with exactly these segments.
  bool take_path(std::string_view path);
  /// Empty at the end of the address.
  std::string_view take_segment();
  [[nodiscard]] bool is_at_address_end() const { return address_.empty() || address_ == "/"; }

  // Each consumes the next argument only if it has that type.
  std::optional<std::string_view> take_string();
  std::optional<double> take_number();
  /// Records an error unless the next argument is a number from 0 to `maximum`.
  double require_number(std::string_view name, double maximum);
  std::int64_t require_integer(std::string_view name, std::int64_t maximum);
  /// Consumes the optional last argument, the state of a button. Returns whether it is a release.
  [[nodiscard]] bool take_button_release();

  void record_error(std::string message);
  [[nodiscard]] const std::optional<std::string>& get_error() const { return error_; }

 private:
  std::string_view address_;
  std::span<const OscArgument> arguments_;
  std::optional<std::string> error_;
};

}  // namespace cuelock
