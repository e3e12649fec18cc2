#pragma once

// The events from which the demo and full_show are composed. Each fault requires its evidence in
// the recording, and returns when the cluster is healthy again.

#include "rehearsal/harness/rehearsal.h"

namespace cuelock {

void fire_list_cues(Rehearsal& rehearsal);
void send_instant_bursts(Rehearsal& rehearsal);
void send_spread_burst(Rehearsal& rehearsal);
void send_duplicate_requests(Rehearsal& rehearsal);

void stall_primary(Rehearsal& rehearsal);
void kill_primary_in_fade(Rehearsal& rehearsal);
void kill_leader_in_burst(Rehearsal& rehearsal);
void restart_empty_standby(Rehearsal& rehearsal);
void stop_voter_majority(Rehearsal& rehearsal);
/// Requires `enter_private_network`.
void cut_off_minority(Rehearsal& rehearsal);

}  // namespace cuelock
