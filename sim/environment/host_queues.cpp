#include "sim/environment/host_queues.h"

#include <boost/core/demangle.hpp>

#include "wire/message_bundle.h"
#include "wire/message_codec.h"
#include "wire/secure_channel.h"

namespace cuelock::sim {
namespace {

/// A fragment's header, hash and authentication tag take the rest of a datagram.
constexpr std::int64_t kFragmentBytes = kMaxDatagramBytes - 66;

template <typename Content>
std::string_view get_type_name(const Content& /*content*/) {
  static const auto kQualifiedName = boost::core::demangle(typeid(Content).name());
  return std::string_view(kQualifiedName).substr(kQualifiedName.rfind(':') + 1);
}

}  // namespace

Transmission HostQueues::measure_message(const std::shared_ptr<const Message>& message) {
  if (std::exchange(measured_message_, message) != message) {
    measured_transmission_ = {
        std::visit([](const auto& content) { return get_type_name(content); }, *message),
        (std::ssize(encode_message(*message)) + kFragmentBytes - 1) / kFragmentBytes};
  }
  return measured_transmission_;
}

std::vector<std::pair<OutgoingMessage, Transmission>> HostQueues::plan_bundles(
    std::vector<OutgoingMessage> messages) {
  const auto get_route = [](const OutgoingMessage& outgoing) {
    return std::pair(outgoing.destination, outgoing.delivery);
  };
  std::map<std::pair<NodeId, Delivery>, std::size_t> ranks;
  for (const auto& outgoing : messages) ranks.try_emplace(get_route(outgoing), ranks.size());
  std::ranges::stable_sort(messages, {}, [&](const OutgoingMessage& outgoing) {
    return std::pair(outgoing.delivery == Delivery::kDeferred, ranks.at(get_route(outgoing)));
  });
  std::vector<std::pair<OutgoingMessage, Transmission>> transmissions;
  for (auto first = messages.begin(); first != messages.end();) {
    std::vector<std::string> parts;
    for (auto next = first;
         next != messages.end() && next->delivery != Delivery::kDeferred &&
         get_route(*next) == get_route(*first) && parts.size() < kMaxBundleMessageCount;
         ++next) {
      auto bytes = encode_message(*next->message);
      if (!can_bundle(bytes)) break;
      parts.push_back(std::move(bytes));
    }
    transmissions.emplace_back(*first, measure_message(first->message));
    ++first;
    if (parts.size() < 2) continue;
    const auto bundle = make_bundle(std::vector<std::string_view>(parts.begin(), parts.end()));
    transmissions.back().second.datagram_count =
        measure_message(std::make_shared<const Message>(bundle)).datagram_count;
    for (auto count = parts.size(); count > 1; --count)
      transmissions.emplace_back(*first++, Transmission{"", 0});
  }
  return transmissions;
}

std::optional<GlobalTime> HostQueues::enqueue_datagrams(NodeId node, Direction direction,
                                                        const Transmission& transmission) {
  const auto index = rig_.get_node_index(node);
  counts_[index][{direction, transmission.message_type}] += transmission.datagram_count;
  auto& idle_time = idle_times_[index];
  const auto start = std::max(idle_time, scheduler_.get_time());
  if (start >= scheduler_.get_time() + kMaxWait) return std::nullopt;
  idle_time = start + (transmission.datagram_count * packet_cost_);
  return start;
}

}  // namespace cuelock::sim
