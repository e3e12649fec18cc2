#pragma once

// The events from which the demo and full_show are composed. Each fault requires its evidence in
// the recording, and returns when the cluster is healthy again.

#include "benchmark/harness/benchmark.h"

namespace cuelock {

void fire_list_cues(Benchmark& benchmark);
void send_instant_bursts(Benchmark& benchmark);
void send_spread_burst(Benchmark& benchmark);
void send_duplicate_requests(Benchmark& benchmark);

void stall_primary(Benchmark& benchmark);
void kill_primary_in_fade(Benchmark& benchmark);
void kill_leader_in_burst(Benchmark& benchmark);
/// Requires sink pairs.
void kill_sink_in_burst(Benchmark& benchmark);
void restart_empty_standby(Benchmark& benchmark);
void stop_voter_majority(Benchmark& benchmark);
/// Requires `enter_private_network`.
void cut_off_minority(Benchmark& benchmark);

}  // namespace cuelock
