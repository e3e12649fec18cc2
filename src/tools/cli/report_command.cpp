#include <boost/json/array.hpp>
#include <boost/json/serialize.hpp>
#include <memory>

#include "cli/commands.h"
#include "config/collection_file.h"
#include "report/performance_pages.h"
#include "system/files.h"
#include "verify/miss_format.h"
#include "verify/report_format.h"

namespace cuelock {
namespace {

struct ReportArguments {
  std::filesystem::path directory;
  std::string output_directory;
  std::optional<std::int64_t> performance;
  bool strict = false;
  bool json = false;
};

constexpr std::string_view kStartCommentPrefix = "<!-- The performance started at ";

/// Distinguishes two performances with one number, as after a restore from backups.
std::string format_start_comment(const RecordedPerformance& performance,
                                 const std::string& cluster_id) {
  return fmt::format("{}frame {} and log index {} of cluster {}. -->\n", kStartCommentPrefix,
                     performance.start_frame.value, performance.start_index.value, cluster_id);
}

/// Renames the page at `path` if it is that of another performance.
void preserve_other_page(const std::filesystem::path& path, const std::string& start_comment) {
  const std::string html = read_file(path).value_or("");
  if (html.find(kStartCommentPrefix) == std::string::npos || html.ends_with(start_comment)) return;
  auto new_path = path;
  for (int number = 1; std::filesystem::exists(new_path); ++number)
    new_path.replace_filename(fmt::format("{}.earlier-{}.html", path.stem().string(), number));
  std::filesystem::rename(path, new_path);
  print_error(fmt::format("warning: {} was the page of another performance, and is now {}",
                          path.string(), new_path.string()));
}

Result<ExitStatus> run_report(const ReportArguments& arguments) {
  const auto config = load_cluster_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto pages = render_performance_pages(*config, arguments.performance);
  if (!pages) return tl::unexpected(pages.error());

  std::filesystem::path output_directory = arguments.output_directory;
  if (output_directory.empty()) output_directory = arguments.directory / "reports";
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error) return make_error("cannot create {}: {}", output_directory.string(), error.message());

  boost::json::array results;
  std::string text;
  bool has_all_passed = true;
  const auto copied_number = read_collection_file(config->directory).value().performance;
  std::int64_t next_number = arguments.performance.value_or(copied_number.value_or(1));
  for (const auto& [performance, verification, html] : *pages) {
    if (const auto first = std::exchange(next_number, performance.number + 1);
        first < performance.number) {
      print_error(fmt::format("warning: the frame logs of performances {} to {} are missing", first,
                              performance.number - 1));
    }
    const auto path = output_directory / fmt::format("performance-{}.html", performance.number);
    const std::string start_comment = format_start_comment(performance, config->cluster_id);
    preserve_other_page(path, start_comment);
    const bool kept = verification.lacks_earlier_frame_logs && std::filesystem::exists(path);
    if (!kept) write_file(path, html + start_comment);
    const bool passed = verification.has_passed(arguments.strict);
    has_all_passed = has_all_passed && passed;
    const auto result = verification.get_result(arguments.strict);
    results.push_back({{"performance", performance.number},
                       {"name", performance.name},
                       {"passed", passed},
                       {"result", kShowResultNames.at(static_cast<std::size_t>(result))},
                       {"incomplete", verification.incomplete},
                       {"kept", kept},
                       {"path", path.string()},
                       {"misses", encode_misses(verification.misses)}});
    text += fmt::format("Performance {} {}: {}{}\n", performance.number,
                        format_result(verification, arguments.strict), path.string(),
                        kept ? " (kept, because earlier frame logs are missing)" : "");
    text += format_miss_lines(verification.misses);
  }
  fmt::print("{}", arguments.json ? boost::json::serialize(results) + "\n" : text);
  return to_exit_status(has_all_passed);
}

}  // namespace

void add_report_command(CLI::App& program) {
  auto arguments = std::make_shared<ReportArguments>();
  CLI::App& command = add_command(program, "report", "Write an HTML page for each performance",
                                  [arguments] { return run_report(*arguments); });
  command.footer("Stop the cluster first. The exit status is 1 if a performance fails a check.");
  add_directory_argument(command, arguments->directory);
  command
      .add_option("--output", arguments->output_directory,
                  "Directory for the files performance-N.html (default: DIR/reports)")
      ->type_name("DIRECTORY");
  command.add_option("--performance", arguments->performance,
                     "Number of the only performance to report");
  command.add_flag("--strict", arguments->strict,
                   "Also fail on a blackout, and on any blank or late tick outside host stalls");
  add_json_flag(command, arguments->json);
}

}  // namespace cuelock
