#include "model/node.h"

namespace cuelock {

void NodeContext::multicast_message(std::span<const NodeId> destinations, Message message,
                                    Delivery delivery) {
  if (destinations.empty()) return;
  const auto shared = std::make_shared<const Message>(std::move(message));
  for (const auto destination : destinations) outbox.push_back({destination, shared, delivery});
}

}  // namespace cuelock
