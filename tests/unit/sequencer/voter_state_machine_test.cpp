#include "sequencer/voter_state_machine.h"

#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

struct SpillingStateMachineTest : StateMachineFixture {
  void SetUp() override { rig.snapshot_interval = 1; }
  /// Enough to spill every earlier record.
  void append_decided_cues() {
    for (int count = 0; count < 400; ++count) {
      append_operation(make_stamped_cue(std::to_string(log.get_last_index().value), 20));
      append_operation(Outcome{log.get_last_index()});
    }
  }
  [[nodiscard]] std::optional<Reply> find_reply(std::string_view request_id) const {
    const auto* record = state_machine.find_record(hash_bytes_wide(request_id), 0);
    return record != nullptr ? std::optional(record->get_reply()) : std::nullopt;
  }
};

TEST_F(SpillingStateMachineTest, SpilledRequestsKeepTheirReplies) {
  append_operation(RefusedRequest{make_stamped_cue("refused", 9),
                                  {RefusalReason::kSurfaceDark, {SurfaceId(1)}, {NodeId(7)}}});
  const auto cue = make_stamped_cue("cue", 10);
  append_operation(cue);
  append_operation(Outcome{log.get_last_index()});
  const auto expected = std::pair(find_reply("refused"), find_reply("cue"));
  append_decided_cues();

  EXPECT_EQ(find_reply("new"), std::nullopt);
  EXPECT_EQ(page_store.blocking_read_count, 0);
  EXPECT_EQ(std::pair(find_reply("refused"), find_reply("cue")), expected);
  // A page of the index for each id, and the page with both records.
  EXPECT_EQ(page_store.blocking_read_count, 3);
  const auto& record = state_machine.get_requests().read_record(1);
  EXPECT_EQ(std::tuple(record.fingerprint, record.decision_index, record.is_cue),
            std::tuple(compute_fingerprint(cue.request), LogIndex(3), true));
}

TEST_F(SpillingStateMachineTest, DistinguishesIdsWithTheSameShardAndTag) {
  boost::unordered_flat_map<std::uint64_t, int> numbers;
  std::string first_id;
  std::string second_id;
  for (int number = 0; first_id.empty(); ++number) {
    second_id = fmt::format("id-{}", number);
    const auto hash = hash_bytes_wide(second_id);
    const auto [item, is_new] =
        numbers.emplace((hash.front() << 32U) + (hash.back() % 256), number);
    if (!is_new) first_id = fmt::format("id-{}", item->second);
  }
  append_operation(make_stamped_cue(first_id, 11));
  append_decided_cues();
  EXPECT_EQ(find_reply(second_id), std::nullopt);
  // A page of the index, and that of the other record.
  ASSERT_EQ(page_store.blocking_read_count, 2);

  append_operation(make_stamped_cue(second_id, 12));
  append_decided_cues();
  EXPECT_EQ(find_reply(first_id).value().assigned_frame, ShowFrame(11));
  EXPECT_EQ(find_reply(second_id).value().assigned_frame, ShowFrame(12));
}

TEST_F(SpillingStateMachineTest, TruncationUndoesSpilledDecisions) {
  append_operation(make_stamped_cue("kept", 10));
  append_operation(make_stamped_cue("replaced", 10));
  append_decided_cues();
  ASSERT_EQ(find_reply("kept").value().status, ReplyStatus::kAcknowledged);
  log.truncate_after(LogIndex(1));
  ++term;
  append_operation(TermStart{});
  EXPECT_EQ(find_reply("kept").value().status, ReplyStatus::kUnconfirmed);
  EXPECT_EQ(find_reply("replaced"), std::nullopt);
}

}  // namespace
}  // namespace cuelock::fixtures
