#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace cuelock {

/// Splits messages into fragments, and reassembles them in any order.
///
/// A fragment is the hash of its predecessor, or 0, followed by a part of the message. Its own hash
/// thus identifies a prefix of the message. So a fragment that one transmission has lost is taken
/// from any earlier, incomplete one with that prefix, and the protocol's retries add up.
class FragmentAssembler {
 public:
  using Hash = std::uint64_t;
  /// Clients choose parts of the messages, and must not be able to compute a collision.
  using Key = std::array<std::uint8_t, 16>;
  /// The sender's incarnation and the counter of the first datagram.
  using TransmissionId = std::pair<std::uint64_t, std::uint64_t>;

  explicit FragmentAssembler(const Key& key) : key_(key) {}

  /// `previous` is the preceding fragment, or empty.
  [[nodiscard]] std::string make_fragment(std::string_view previous, std::string_view part) const;
  /// Returns the message of transmission `id`, at most once, if it is now complete.
  [[nodiscard]] std::optional<std::string> add_fragment(TransmissionId id, std::size_t index,
                                                        std::size_t fragment_count,
                                                        std::string_view fragment);

 private:
  struct StoredFragment {
    std::string bytes;
    /// Its occurrences in `transmissions_`.
    std::size_t reference_count = 0;
  };

  struct Transmission {
    std::vector<Hash> received;
    /// 0 until the last fragment has arrived.
    Hash last = 0;
    /// The search for a missing fragment continues here.
    Hash missing = 0;
  };

  [[nodiscard]] Hash compute_hash(std::string_view fragment) const;
  [[nodiscard]] Hash find_missing(Hash start) const;
  [[nodiscard]] std::string join_fragments(Hash last) const;

  Key key_;
  std::unordered_map<Hash, StoredFragment> fragments_;
  std::map<TransmissionId, Transmission> transmissions_;
  std::size_t received_count_ = 0;
  std::size_t max_fragment_count_ = 0;
};

}  // namespace cuelock
