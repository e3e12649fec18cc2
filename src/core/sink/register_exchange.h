#pragma once

#include <set>

#include "sink/sink_store.h"

namespace cuelock {

/// Exchanges whole copies of the output registers between the sinks of a rig with pairs, and
/// decides when a member has every write that was acknowledged before it joined.
class RegisterExchange {
 public:
  RegisterExchange(NodeContext& context, SinkStore& store) : context_(context), store_(store) {}

  /// The store must have merged `update`.
  void observe_update(NodeId sender, const RegisterUpdate& update);
  void poll();
  /// False for a sink that the adopted round does not name.
  [[nodiscard]] bool is_merged() const;

 private:
  [[nodiscard]] const SinkMember* find_own_member() const;
  [[nodiscard]] RegisterUpdate make_copy(bool is_query) const;
  /// Forgets the copies from before this sink joined. Returns whether it is a member.
  bool track_membership();
  [[nodiscard]] bool has_every_copy() const;

  NodeContext& context_;
  SinkStore& store_;
  LogPosition merged_round_ = store_.get_merged_round();
  LogPosition joined_round_;
  /// The voters and sinks whose copies have arrived since `joined_round_`.
  std::set<NodeId> senders_;
  LocalTime merge_deadline_ = kDistantFuture;
  LocalTime next_query_time_ = kDistantPast;
};

}  // namespace cuelock
