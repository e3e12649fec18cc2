#include "model/asset_names.h"
#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

constexpr MediaVersion kInitialVersion{0};
constexpr MediaVersion kStagedVersion{2};

/// The requests are those of voters whose manifests give different names to kAddedAsset.
class AssetIndexTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }

  static std::vector<Asset> make_assets(const std::string& name) {
    std::vector<Asset> assets(kAddedAsset.value);
    assets.push_back({name, 30});
    return assets;
  }

  [[nodiscard]] Action make_play() const {
    return {.surfaces = cluster_->get_rig().get_all_surfaces(), .asset = kAddedAsset};
  }

  Request make_switch(const std::string& name) {
    auto media = make_simulated_switch(cluster_->get_rig(), kStagedVersion);
    media.asset_name_hashes = hash_asset_names(make_assets(name));
    return make_request(media);
  }

  Reply send_command(const Command& command, const std::string& name) {
    auto request = make_request(command);
    request.asset_name_hashes = hash_played_names(command, make_assets(name), kAddedAsset.value);
    return send_request(request, list_followers().front());
  }

  std::vector<Request> make_load(const std::string& name, int cue_count = 1) {
    Show show{.lists = {{"main"}}};
    for (int number = 1; number <= cue_count; ++number) {
      show.lists.front().cues.push_back(
          {std::to_string(number), std::string(kMaxLabelBytes, 'x'), {make_play()}});
    }
    show.asset_name_hashes = hash_played_names(show, make_assets(name), kAddedAsset.value);
    return split_show(show, make_request({}).request_id, "editor");
  }

  static auto is_conflict() { return is_refused(RefusalReason::kAssetIndexConflict); }
};

TEST_F(AssetIndexTest, CueCannotPlayAnIndexUnderAnotherName) {
  ASSERT_THAT(send_request(make_switch("intro")), is_acknowledged());
  // Except after a fault, TimingChecker requires the acknowledgement of every cue.
  isolate_nodes({list_followers().back()});
  const std::vector actions{Action{.surfaces = {SurfaceId(0)}, .layer = 1}, make_play()};
  EXPECT_THAT(send_command(Cue{actions}, "encore"), is_conflict());
  EXPECT_THAT(
      send_command(TransportCommand{{{.verb = TransportVerb::kActions, .actions = actions}}},
                   "encore"),
      is_conflict());
  EXPECT_THAT(send_command(Cue{actions}, "intro"), is_acknowledged());
}

TEST_F(AssetIndexTest, ShowCannotPlayAnIndexUnderAnotherName) {
  ASSERT_THAT(send_request(make_switch("intro")), is_acknowledged());
  EXPECT_THAT(send_request(make_load("encore").front()), is_conflict());
  EXPECT_THAT(send_request(make_load("intro").front()), is_acknowledged());
}

TEST_F(AssetIndexTest, ActivationCannotRenameAnIndexOfTheActiveVersion) {
  ASSERT_THAT(send_request(make_switch("intro")), is_acknowledged());
  EXPECT_THAT(send_request(make_switch("encore")), is_conflict());
  ASSERT_THAT(
      send_request(make_request(make_simulated_switch(cluster_->get_rig(), kInitialVersion))),
      is_acknowledged());
  EXPECT_THAT(send_request(make_switch("encore")), is_acknowledged());
}

TEST_F(AssetIndexTest, ActivationCannotRenameAnIndexOfTheLoadedShow) {
  ASSERT_THAT(send_request(make_load("intro").front()), is_acknowledged());
  EXPECT_THAT(send_request(make_switch("encore")), is_conflict());
  EXPECT_THAT(send_request(make_switch("intro")), is_acknowledged());
}

TEST_F(AssetIndexTest, ActivationBetweenThePartsOfALoadRefusesItsLastPart) {
  const auto parts = make_load("intro", 150);
  ASSERT_EQ(parts.size(), 2);
  ASSERT_THAT(send_request(parts.front()), is_acknowledged());
  ASSERT_THAT(send_request(make_switch("encore")), is_acknowledged());
  EXPECT_THAT(send_request(parts.back()), is_conflict());
}

}  // namespace
}  // namespace cuelock::sim
