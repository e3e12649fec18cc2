#include "daemon/message_types.h"

#include <boost/core/demangle.hpp>
#include <typeinfo>

namespace cuelock {
namespace {

std::string get_unqualified_name(const std::type_info& type) {
  const auto name = boost::core::demangle(type.name());
  return name.substr(name.rfind(':') + 1);
}

template <typename... Types>
std::vector<std::string> list_type_names(std::type_identity<std::variant<Types...>> /*variant*/) {
  return {get_unqualified_name(typeid(Types))..., "Other"};
}

}  // namespace

std::span<const std::string> list_message_types() {
  static const auto kNames = list_type_names(std::type_identity<Message>());
  return kNames;
}

}  // namespace cuelock
