#include <gtest/gtest.h>

#include "api/fixtures.h"

namespace cuelock {
namespace {

constexpr MediaVersion kActiveVersion{1};
constexpr MediaVersion kOtherVersion{2};

/// This voter has only a version that agrees with the active one about "logo", but not "intro".
class MissingManifestTest : public testing::Test {
 protected:
  MissingManifestTest() {
    names.add_media_version(kOtherVersion, make_assets("encore"));
    media.asset_name_hashes = hash_asset_names(make_assets("intro"));
  }

  static std::vector<Asset> make_assets(const std::string& last_name) {
    auto assets = kControlRig.assets;
    assets.insert(assets.end(), {{"logo", 60}, {last_name, 60}});
    return assets;
  }

  NameIndex names{kControlRig};
  MediaSwitch media = make_media_switch(kControlRig, kActiveVersion, make_assets("intro"));
};

TEST_F(MissingManifestTest, ResolvesOnlyTheNamesThatTheActivationConfirms) {
  names.set_active_media(media);
  EXPECT_EQ(names.find_asset("logo"), AssetId(4));
  EXPECT_FALSE(names.find_asset("encore"));
  EXPECT_EQ(names.get_rig().assets.at(5).name, "");
  EXPECT_FALSE(names.check_activation(kOtherVersion));
  names.add_media_version(kActiveVersion, make_assets("intro"));
  EXPECT_EQ(names.find_asset("intro"), AssetId(5));
  EXPECT_FALSE(names.find_asset("encore"));
}

TEST_F(MissingManifestTest, ResolvesNoStagedNameUnderAnActivationOfCueLog3) {
  media.asset_name_hashes.clear();
  names.set_active_media(media);
  EXPECT_EQ(names.find_asset("asset-3"), AssetId(3));
  EXPECT_FALSE(names.find_asset("logo"));
  EXPECT_FALSE(names.check_activation(kOtherVersion));
  EXPECT_TRUE(names.check_activation(kControlRig.media_version));
  names.set_active_media(*names.find_media_switch(kOtherVersion));
  EXPECT_EQ(names.find_asset("encore"), AssetId(5));
}

}  // namespace
}  // namespace cuelock
