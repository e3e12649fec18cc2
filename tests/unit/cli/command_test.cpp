#include "cli/command.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

class CommandTest : public testing::Test {
 protected:
  CommandTest() {
    ::setenv("CUELOCK_CLUSTER", "from-environment", 1);
    CLI::App& command = add_command(program, "run", "", [this] { return result; });
    add_cluster_option(command, directory);
    command.add_option("--count", count);
    require_decimal_integers(program);
  }
  void TearDown() override { ::unsetenv("CUELOCK_CLUSTER"); }

  int get_exit_status() {
    try {
      program.parse("run");
      return 0;
    } catch (const CLI::RuntimeError& error) {
      return error.get_exit_code();
    }
  }

  CLI::App program;
  Result<ExitStatus> result = ExitStatus::kSuccess;
  std::filesystem::path directory;
  std::size_t count = 1;
};

TEST_F(CommandTest, MapsResultsToExitStatuses) {
  EXPECT_EQ(get_exit_status(), 0);
  result = ExitStatus::kFailure;
  EXPECT_EQ(get_exit_status(), 1);
  result = make_error("bad input");
  EXPECT_EQ(get_exit_status(), 2);
}

TEST_F(CommandTest, ClusterOptionOverridesTheEnvironment) {
  program.parse("run");
  EXPECT_EQ(directory, "from-environment");
  program.parse("run --cluster 'with space'");
  EXPECT_EQ(directory, "with space");
}

TEST_F(CommandTest, SiblingCommandDoesNotOverwriteTheClusterOption) {
  add_cluster_option(*program.add_subcommand("sibling"), directory);
  program.parse("run --cluster from-option");
  EXPECT_EQ(directory, "from-option");
}

TEST_F(CommandTest, ClusterOptionIsRequiredWithoutTheEnvironment) {
  ::unsetenv("CUELOCK_CLUSTER");
  std::filesystem::path other_directory;
  add_cluster_option(*program.add_subcommand("other"), other_directory);
  EXPECT_THROW(program.parse("other"), CLI::RequiredError);
}

TEST_F(CommandTest, DirectoryIsAnArgumentAnOptionOrTheEnvironment) {
  add_directory_argument(*program.add_subcommand("verify"), directory);
  program.parse("verify");
  EXPECT_EQ(directory, "from-environment");
  program.parse("verify from-argument");
  EXPECT_EQ(directory, "from-argument");
  program.parse("verify --cluster from-option");
  EXPECT_EQ(directory, "from-option");
}

TEST_F(CommandTest, IntegersAreDecimal) {
  program.parse("run --count 010");
  EXPECT_EQ(count, 10);
  program.parse("run --count 00");
  EXPECT_EQ(count, 0);
  EXPECT_THROW(program.parse("run --count -1"), CLI::ValidationError);
}

TEST_F(CommandTest, RejectsAnEmptyNumber) {
  const std::array arguments{"cuelock", "run", "--count", ""};
  EXPECT_THROW(program.parse(arguments.size(), arguments.data()), CLI::ValidationError);
  EXPECT_EQ(count, 1);
}

}  // namespace
}  // namespace cuelock
