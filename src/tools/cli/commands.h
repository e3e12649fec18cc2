#pragma once

#include "cli/command.h"

namespace cuelock {

// Benchmark
void add_demo_command(CLI::App& program);
void add_bench_command(CLI::App& program);

// Cluster setup
void add_init_command(CLI::App& program);
void add_up_command(CLI::App& program);
void add_node_command(CLI::App& program);
void add_nodes_command(CLI::App& program);

// Deployment
void add_rig_command(CLI::App& program);
void add_rig_change_commands(CLI::App& rig);
void add_preflight_command(CLI::App& program);
void add_replace_command(CLI::App& program);
void add_restart_command(CLI::App& program);
void add_collect_command(CLI::App& program);
void add_fleet_commands(CLI::App& program);

// Operation
void add_status_command(CLI::App& program);
void add_cue_command(CLI::App& program);
void add_transport_commands(CLI::App& program);
void add_sink_commands(CLI::App& program);
void add_cancel_command(CLI::App& program);
void add_surface_command(CLI::App& program);
void add_show_command(CLI::App& program);
void add_media_command(CLI::App& program);
void add_recover_command(CLI::App& program);

// Audit
void add_verify_command(CLI::App& program);
void add_report_command(CLI::App& program);
void add_export_command(CLI::App& program);

}  // namespace cuelock
