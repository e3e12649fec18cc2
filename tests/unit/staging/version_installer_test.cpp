#include "staging/version_installer.h"

#include "staging/check_media.h"
#include "staging/staging_fixture.h"
#include "staging/version_builder.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

/// Supplies the source files of a version, up to `max_piece_count` pieces.
struct FilePieceSource final : PieceSource {
  FilePieceSource(const BuiltVersion& version, std::size_t max_count)
      : built(version), max_piece_count(max_count) {}

  void fetch_piece_list(AssetId /*asset*/, const ListHandler& /*accept_list*/) override {
    throw std::runtime_error("the builder has stored every list");
  }
  void fetch_pieces(PieceBatch batch, const PieceHandler& accept_piece) override {
    const std::string bytes = read_file(built.source_paths.at(batch.asset)).value();
    for (std::size_t bit = 0; bit < batch.mask.size(); ++bit) {
      if (!batch.mask[bit]) continue;
      if (piece_indexes.size() == max_piece_count) throw std::runtime_error("disconnected");
      const std::size_t index = piece_indexes.emplace_back(batch.first_piece + bit);
      if (!accept_piece(index, bytes.substr(index * kPieceBytes, kPieceBytes)))
        throw std::runtime_error("rejected");
    }
  }

  const BuiltVersion& built;
  std::size_t max_piece_count;
  std::vector<std::size_t> piece_indexes;
};

class VersionInstallerTest : public StagingFixture {
 protected:
  BuiltVersion build_source(MediaVersion base_version = {}) {
    VersionBuilder builder(config, players[0], base_version);
    superseded_files = builder.add_files(
        scan_source_directory(source, {}, config.rig.frame_rate).value().files, source);
    BuiltVersion built = builder.build_version(ignore_progress);
    built.record.sequence = ++sequence;
    return built;
  }

  /// Returns the indexes of the fetched pieces.
  std::vector<std::size_t> install_built(const BuiltVersion& built, NodeId player,
                                         std::size_t max_piece_count = SIZE_MAX) {
    PieceStore store(built.record);
    FilePieceSource piece_source(built, max_piece_count);
    VersionInstaller(config, player, try_lock_media(config), store,
                     {{schedule, schedule, 0}, stop, [](const InstallProgress&) {}})
        .install_version(piece_source);
    return piece_source.piece_indexes;
  }

  MediaVersion install_source(MediaVersion base_version = {}) {
    const BuiltVersion built = build_source(base_version);
    install_built(built, players[0]);
    return built.record.manifest.compute_version();
  }

  void clear_source() {
    std::filesystem::remove_all(source);
    table.erase(table.find('\n') + 1);
  }

  std::vector<SkippedFile> superseded_files;
  std::uint64_t sequence = 0;
  Schedule schedule;
  StopSignal stop;
};

TEST_F(VersionInstallerTest, ResumesWithTheMissingAndDamagedPieces) {
  add_source("clip.mov", (4 * kPieceBytes) + 1);
  const BuiltVersion built = build_source();
  EXPECT_THROW(install_built(built, players[0], 3), std::runtime_error);
  EXPECT_EQ(list_media_versions(config).size(), 1);
  const auto partial_directory = config.get_node(players[0]).media_directory / "versions/partial";
  flip_bit(std::filesystem::directory_iterator(partial_directory)->path(), kPieceBytes);
  EXPECT_THAT(install_built(built, players[0]), ElementsAre(1, 3, 4));
  EXPECT_TRUE(std::filesystem::is_empty(partial_directory));
  EXPECT_THAT(check_media(config, std::span(players).first(1),
                          built.record.manifest.compute_version(), ignore_progress)
                  .value(),
              IsEmpty());
}

TEST_F(VersionInstallerTest, FetchesOnlyWhatNoStagedVersionHasIntact) {
  add_source("clip.mov", 4 * kPieceBytes);
  const MediaVersion staged = stage_source().value().manifest.compute_version();
  flip_bit(get_path(players[0], 2, staged), 0);
  flip_bit(source / "clip.mov", 2 * kPieceBytes);
  EXPECT_THAT(install_built(build_source(staged), players[0]), ElementsAre(0, 2));
}

TEST_F(VersionInstallerTest, LinksTheFilesOfAnotherPlayerOfTheMachine) {
  add_source("Act 1/clip.mov", 1000);
  const BuiltVersion built = build_source();
  const MediaVersion version = built.record.manifest.compute_version();
  install_built(built, players[0]);
  EXPECT_THAT(install_built(built, players[1]), IsEmpty());
  EXPECT_TRUE(std::filesystem::equivalent(get_path(players[0], 2, version),
                                          get_path(players[1], 2, version)));
}

TEST_F(VersionInstallerTest, RejectsAPieceThatMatchesOnlyItsFingerprint) {
  add_source("clip.mov", 1000);
  BuiltVersion built = build_source();
  PieceList pieces = read_piece_list(config, built.record.files[2]).value();
  pieces[0].sha256 = compute_sha256("other content with the same XXH3 digest");
  built.record.files[2].sha256 = write_piece_list(config, pieces);
  EXPECT_THAT([&] { install_built(built, players[0]); },
              ThrowsMessage<std::runtime_error>(HasSubstr("rejected")));
}

TEST_F(VersionInstallerTest, RevisionReplacesAStagedAssetThatHasASuffixInItsName) {
  for (const char* file : {"song_v1.mov", "song_v2.mov", "song_vocals.mov"}) add_source(file, 10);
  const MediaVersion staged = stage_source().value().manifest.compute_version();
  clear_source();
  for (const char* file : {"song_v9.mov", "song_V010.mov", "loop_v1.mov"}) add_source(file, 10);
  const BuiltVersion built = build_source(staged);
  EXPECT_THAT(built.changes, FieldsAre(ElementsAre("loop"), ElementsAre("song_v2"), IsEmpty()));
  EXPECT_EQ(built.source_paths.at(AssetId(3)), source / "song_V010.mov");
  EXPECT_THAT(superseded_files, ElementsAre(FieldsAre("song_v9.mov", HasSubstr("song_V010"))));
}

TEST_F(VersionInstallerTest, RestoresOneAssetFromTheLastVersionInWhichItDiffers) {
  add_source("song.mov", 10);
  const MediaVersion first = install_source();
  flip_bit(source / "song.mov", 0);
  const MediaVersion second = install_source(first);
  add_source("intro.mov", 20);
  VersionBuilder builder(config, players[0], install_source(second));
  EXPECT_THAT(builder.restore_asset("intro", std::vector{second, first}).error().message,
              HasSubstr("no earlier version"));
  ASSERT_TRUE(builder.restore_asset("song", std::vector{second, first}));
  ASSERT_TRUE(builder.remove_asset("asset-0"));
  const BuiltVersion built = builder.build_version(ignore_progress);
  EXPECT_THAT(built.changes, FieldsAre(IsEmpty(), ElementsAre("song"), ElementsAre("asset-0")));
  EXPECT_EQ(built.record.files[2], read_push_record(config, first).value().files[2]);
}

TEST_F(VersionInstallerTest, DecoderRejectsEveryDamagedByteOfARecord) {
  add_source("clip.mov", 10);
  const std::string bytes = encode_push_record(build_source().record);
  EXPECT_EQ(encode_push_record(decode_push_record(bytes).value()), bytes);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    ++damaged[index];
    EXPECT_FALSE(decode_push_record(damaged)) << index;
    EXPECT_FALSE(decode_push_record(bytes.substr(0, index))) << index;
  }
}

}  // namespace
}  // namespace cuelock
