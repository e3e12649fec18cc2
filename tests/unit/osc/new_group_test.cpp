// An OSC command names a surface group that the voter does not know yet.

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <thread>

#include "api/fixtures.h"
#include "control/run_handlers.h"
#include "osc/osc_server.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

class NewGroupTest : public testing::Test {
 protected:
  void send_message(const std::string& address, std::vector<OscArgument> arguments = {}) {
    const auto& socket =
        *context_.listen_for_datagrams({}, [](const auto&, const auto&) {}).front();
    sockaddr_in bound{};
    socklen_t size = sizeof(bound);
    ASSERT_EQ(::getsockname(socket.get_descriptor(), reinterpret_cast<sockaddr*>(&bound), &size),
              0);
    client_.send_bytes(encode_osc_message({address, std::move(arguments)}),
                       {context_.get_addresses().front(), ntohs(bound.sin_port)});
  }

  ControlInput wait_for_input() {
    while (!std::exchange(has_input_, false)) hub_.get_io_context().run_one();
    return hub_.take_input();
  }

  /// Returns the query for the show.
  AttemptId send_group_command(const std::string& verb) {
    send_message("/surface/roof/layer/0/" + verb);
    return wait_for_input().show_attempts.at(0);
  }

  void load_group() {
    hub_.deliver_show(std::make_shared<Show>(Show{.surface_groups = {{"roof", {SurfaceId(1)}}}}));
  }

  std::string answer_query(AttemptId query, Reply reply) {
    hub_.deliver_replies({{query, std::move(reply)}});
    std::array<char, 1024> buffer{};
    while (true) {
      run_handlers(hub_);
      if (const auto input = client_.receive_bytes(buffer); input && !input->bytes.empty())
        return std::string(input->bytes);
    }
  }

  const Rig rig_ = make_control_rig();
  const ControlConfig config_;
  bool has_input_ = false;
  ControlHub hub_{rig_, NodeId(0), {.on_input = [this] { has_input_ = true; }}};
  AdapterContext context_{hub_, config_, {"127.0.0.1"}};
  OscServer server_{context_, 0};
  Socket client_{SOCK_DGRAM, {context_.get_addresses().front(), 0}};
};

TEST_F(NewGroupTest, CommandsRunInOrderOnceTheVoterHasTheShow) {
  const auto first = send_group_command("pause");
  const auto second = send_group_command("stop");
  load_group();
  hub_.deliver_replies(
      {{first, {ReplyStatus::kAcknowledged}}, {second, {ReplyStatus::kAcknowledged}}});
  std::vector<Action> actions;
  for (const auto& attempt : wait_for_input().attempts)
    actions.push_back(std::get<Cue>(attempt.request.to_request().command).actions.at(0));
  EXPECT_THAT(actions,
              testing::ElementsAre(Action{.type = ActionType::kPause, .surfaces = {SurfaceId(1)}},
                                   Action{.type = ActionType::kStop, .surfaces = {SurfaceId(1)}}));
}

TEST_F(NewGroupTest, CommandDoesNotRunAfterALaterOne) {
  const auto query = send_group_command("resume");
  send_message("/panic");
  EXPECT_TRUE(wait_for_input().attempts.at(0).request.is_panic);
  load_group();
  EXPECT_THAT(answer_query(query, {ReplyStatus::kAcknowledged}), HasSubstr("superseded"));
  EXPECT_TRUE(hub_.take_input().attempts.empty());
}

TEST_F(NewGroupTest, FaderValueDoesNotReplaceALaterOne) {
  send_message("/surface/roof/layer/0/level", {0.1F});
  const auto query = wait_for_input().show_attempts.at(0);
  send_message("/surface/all/layer/0/level", {0.9F});
  EXPECT_EQ(wait_for_input().levels.size(), 1);
  load_group();
  hub_.deliver_replies({{query, {ReplyStatus::kAcknowledged}}});
  run_handlers(hub_);
  EXPECT_TRUE(hub_.take_input().levels.empty());
}

using DatagramBacklogTest = NewGroupTest;

TEST_F(DatagramBacklogTest, WholeBacklogOfAStallIsOneInput) {
  constexpr std::size_t kDatagramCount = 200;
  hub_.start_stall_detection();
  std::this_thread::sleep_for(100ms);
  for (std::size_t count = 0; count < kDatagramCount; ++count) send_message("/stop");
  EXPECT_EQ(wait_for_input().attempts.size(), kDatagramCount);
}

TEST_F(NewGroupTest, NameIsInvalidOnlyWithAConfirmedShow) {
  EXPECT_THAT(answer_query(send_group_command("stop"), {ReplyStatus::kAcknowledged}),
              HasSubstr("no surface or group matches"));
  EXPECT_THAT(
      answer_query(send_group_command("stop"), {ReplyStatus::kRefused, RefusalReason::kNoQuorum}),
      HasSubstr("no_quorum"));
}

}  // namespace
}  // namespace cuelock
