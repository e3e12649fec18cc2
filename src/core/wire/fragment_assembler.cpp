#include "wire/fragment_assembler.h"

#include <sodium.h>

#include <algorithm>
#include <cstring>

namespace cuelock {
namespace {

using Hash = FragmentAssembler::Hash;

/// All fragments are discarded when they exceed two of the longest message by this many.
constexpr std::size_t kSpareFragmentCount = 1024;

Hash read_predecessor(std::string_view fragment) {
  Hash hash = 0;
  std::memcpy(&hash, fragment.data(), sizeof hash);
  return hash;
}

}  // namespace

Hash FragmentAssembler::compute_hash(std::string_view fragment) const {
  Hash hash = 0;
  crypto_shorthash(reinterpret_cast<std::uint8_t*>(&hash),
                   reinterpret_cast<const std::uint8_t*>(fragment.data()), fragment.size(),
                   key_.data());
  return hash;
}

std::string FragmentAssembler::make_fragment(std::string_view previous,
                                             std::string_view part) const {
  const Hash hash = previous.empty() ? 0 : compute_hash(previous);
  std::string fragment(reinterpret_cast<const char*>(&hash), sizeof hash);
  fragment += part;
  return fragment;
}

std::optional<std::string> FragmentAssembler::add_fragment(TransmissionId id, std::size_t index,
                                                           std::size_t fragment_count,
                                                           std::string_view fragment) {
  if (fragment.size() < sizeof(Hash)) return std::nullopt;
  if (received_count_ > kSpareFragmentCount + (2 * max_fragment_count_))
    *this = FragmentAssembler(key_);
  max_fragment_count_ = std::max(max_fragment_count_, fragment_count);

  const auto hash = compute_hash(fragment);
  auto& stored = fragments_[hash];
  if (stored.reference_count++ == 0) stored.bytes = fragment;
  auto& [received, last, missing] = transmissions_[id];
  received.push_back(hash);
  ++received_count_;
  if (index + 1 == fragment_count) last = missing = hash;
  if (last == 0) return std::nullopt;

  missing = find_missing(missing);
  // A fragment that the search has passed may have left with another transmission.
  if (missing == 0) missing = find_missing(last);
  if (missing != 0) return std::nullopt;

  auto message = join_fragments(last);
  for (const auto reference : received) {
    if (--fragments_.at(reference).reference_count == 0) fragments_.erase(reference);
  }
  received_count_ -= received.size();
  transmissions_.erase(id);
  return message;
}

Hash FragmentAssembler::find_missing(Hash start) const {
  for (auto entry = fragments_.find(start); entry != fragments_.end();
       entry = fragments_.find(start)) {
    start = read_predecessor(entry->second.bytes);
  }
  return start;
}

std::string FragmentAssembler::join_fragments(Hash last) const {
  std::vector<std::string_view> chain;
  for (auto hash = last; hash != 0; hash = read_predecessor(chain.back()))
    chain.emplace_back(fragments_.at(hash).bytes);
  std::ranges::reverse(chain);
  std::string message;
  message.reserve(chain.size() * chain.at(0).size());
  for (const auto fragment : chain) message += fragment.substr(sizeof(Hash));
  return message;
}

}  // namespace cuelock
