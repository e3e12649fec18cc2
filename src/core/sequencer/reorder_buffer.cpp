#include "sequencer/reorder_buffer.h"

namespace cuelock {
namespace {

/// Per sender, which repeats whatever is dropped.
constexpr std::size_t kMaxHeldCount = 1024;

}  // namespace

bool ReorderBuffer::hold_if_early(const ForwardedRequests& requests) {
  auto& [completed_sequence, held] = senders_[requests.sender];
  if (requests.predecessor_sequence <= completed_sequence) return false;
  held[requests.predecessor_sequence] = {requests, context_.now + kRequestTimeout};
  if (held.size() > kMaxHeldCount) held.erase(std::prev(held.end()));
  return true;
}

std::vector<ForwardedRequests> ReorderBuffer::complete_requests(const ForwardedRequests& requests) {
  auto& [completed_sequence, held] = senders_[requests.sender];
  completed_sequence = std::max(completed_sequence, requests.last_sequence);
  std::vector<ForwardedRequests> successors;
  while (!held.empty() && held.begin()->first <= completed_sequence) {
    auto successor = std::move(held.extract(held.begin()).mapped());
    if (context_.now < successor.deadline) successors.push_back(std::move(successor.requests));
  }
  return successors;
}

}  // namespace cuelock
