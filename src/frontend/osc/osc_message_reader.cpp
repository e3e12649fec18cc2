#include "osc/osc_message_reader.h"

#include <cmath>

namespace cuelock {

bool OscMessageReader::take_path(std::string_view path) {
  if (address_.substr(0, address_.find('/', path.size())) != path) return false;
  address_.remove_prefix(path.size());
  return true;
}

std::string_view OscMessageReader::take_segment() {
  if (address_.empty()) return {};
  const auto segment = address_.substr(0, address_.find('/', 1));
  address_.remove_prefix(segment.size());
  return segment.substr(1);
}

std::optional<std::string_view> OscMessageReader::take_string() {
  const auto* text = arguments_.empty() ? nullptr : std::get_if<std::string>(&arguments_.front());
  if (text == nullptr) return std::nullopt;
  arguments_ = arguments_.subspan(1);
  return *text;
}

std::optional<double> OscMessageReader::take_number() {
  const auto number = arguments_.empty() ? std::nullopt : get_number(arguments_.front());
  if (number) arguments_ = arguments_.subspan(1);
  return number;
}

double OscMessageReader::require_number(std::string_view name, double maximum) {
  const auto number = take_number();
  if (number >= 0.0 && number <= maximum) return *number;
  record_error(fmt::format("the argument {} must be a number from 0 to {}", name, maximum));
  return 0;
}

std::int64_t OscMessageReader::require_integer(std::string_view name, std::int64_t maximum) {
  const double number = require_number(name, static_cast<double>(maximum));
  if (number != std::trunc(number))
    record_error(fmt::format("the argument {} is {:g}; it must be an integer", name, number));
  return static_cast<std::int64_t>(number);
}

bool OscMessageReader::take_button_release() {
  const auto argument_count = arguments_.size();
  // Some panels send every argument as a string.
  const auto text = take_string().value_or("");
  const bool is_release = text == "0" || text == "0.0" || take_number() == 0.0;
  if (argument_count > 1 || !(is_release || text.empty() || text == "1" || text == "1.0"))
    record_error("it has an unexpected argument");
  arguments_ = {};
  return is_release;
}

void OscMessageReader::record_error(std::string message) {
  if (!error_) error_ = std::move(message);
}

}  // namespace cuelock
