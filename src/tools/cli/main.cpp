#include <algorithm>
#include <csignal>
#include <cstdio>
#include <exception>

#include "cli/commands.h"

namespace cuelock {
namespace {

ExitStatus run_program(int argument_count, char** arguments) {
  CLI::App program("Frame-locked playback cluster for live shows", "cuelock");
  program.set_version_flag("--version", "cuelock " CUELOCK_VERSION);
  program.require_subcommand(0, 1);
  program.footer("Exit status: 0 success, 1 refusal or failed check, 2 bad usage or input.");

  // Benchmark
  add_demo_command(program);
  add_bench_command(program);

  // Cluster setup
  add_init_command(program);
  add_up_command(program);
  add_node_command(program);
  add_nodes_command(program);

  // Deployment
  add_rig_command(program);
  add_preflight_command(program);
  add_replace_command(program);
  add_restart_command(program);
  add_collect_command(program);
  add_fleet_commands(program);

  // Operation
  add_status_command(program);
  add_cue_command(program);
  add_transport_commands(program);
  add_sink_commands(program);
  add_cancel_command(program);
  add_surface_command(program);
  add_show_command(program);
  add_media_command(program);
  add_recover_command(program);

  // Audit
  add_verify_command(program);
  add_report_command(program);
  add_export_command(program);

  try {
    require_decimal_integers(program);
    program.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return static_cast<ExitStatus>(error.get_exit_code());
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kBadInput;
  }
  if (!program.get_subcommands().empty()) return ExitStatus::kSuccess;
  fmt::print(stderr, "{}", program.help());
  return ExitStatus::kBadInput;
}

/// std::cout writes through `stdout`, whose error flag also records the earlier flushes.
ExitStatus check_standard_output(ExitStatus status) {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return status;
  print_error("the output is incomplete, because a write to standard output failed");
  return std::max(status, ExitStatus::kFailure);
}

}  // namespace
}  // namespace cuelock

int main(int argc, char** argv) {
  // A write beyond RLIMIT_FSIZE then fails like one to a full disk.
  std::signal(SIGXFSZ, SIG_IGN);
  try {
    return static_cast<int>(cuelock::check_standard_output(cuelock::run_program(argc, argv)));
  } catch (const std::exception& error) {
    cuelock::print_error(error.what());
    return static_cast<int>(cuelock::ExitStatus::kFailure);
  }
}
