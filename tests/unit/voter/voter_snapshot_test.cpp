#include "voter/voter_snapshot.h"

#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

struct VoterSnapshotTest : StateMachineFixture {
  void SetUp() override {
    rig.snapshot_interval = 1;
    append_operation(make_stamped_cue("undecided", 10));
    while (state_machine.get_image_index() == LogIndex()) append_operation(TermStart{});
    append_operation(Outcome{LogIndex(1)});
    state_bytes = make_voter_snapshot_encoder(state_machine, {context, log}, log)().state_bytes;
  }

  void replace_entries_after(LogIndex last) {
    log.truncate_after(last);
    for (int count = 0; count < 10; ++count) log.append_entry(encode_entry(term + 1, TermStart{}));
  }

  std::string state_bytes;
};

TEST_F(VoterSnapshotTest, HasNoDecisionOfALaterEntry) {
  replace_entries_after(state_machine.get_image_index());
  auto images = load_voter_snapshot(context, state_bytes, log);
  ASSERT_TRUE(images.state_machine.has_value());
  const VoterStateMachine restored(context, log, page_store, std::move(images.state_machine));
  const auto* record = restored.find_record(hash_bytes_wide("undecided"), 0);
  ASSERT_NE(record, nullptr);
  EXPECT_EQ(record->decision_index, LogIndex());
  EXPECT_EQ(record->get_reply().status, ReplyStatus::kUnconfirmed);
}

TEST_F(VoterSnapshotTest, IsIgnoredIfItCoversAReplacedEntry) {
  replace_entries_after(state_machine.get_image_index() - 1);
  EXPECT_FALSE(load_voter_snapshot(context, state_bytes, log).state_machine.has_value());
}

TEST_F(VoterSnapshotTest, IsIgnoredInAnotherHistoryWithTheSameTerms) {
  Log other_log;
  while (other_log.get_last_index() < log.get_last_index())
    other_log.append_entry(encode_entry(term, make_stamped_cue("other", 10)));
  ASSERT_TRUE(other_log.contains(log.get_last_position()));
  EXPECT_FALSE(load_voter_snapshot(context, state_bytes, other_log).state_machine.has_value());
}

TEST_F(VoterSnapshotTest, IsIgnoredIfItIsTruncated) {
  for (; !state_bytes.empty(); state_bytes.pop_back()) {
    const auto prefix = state_bytes.substr(0, state_bytes.size() - 1);
    ASSERT_FALSE(load_voter_snapshot(context, prefix, log).state_machine.has_value());
  }
}

}  // namespace
}  // namespace cuelock::fixtures
