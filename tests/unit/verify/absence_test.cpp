#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::ElementsAre;

class AbsenceChecks : public VerifierFixture {
 protected:
  AbsenceChecks() {
    rig.revision = 1;
    history = {};
  }

  void append_rig_change(int frame, SurfaceSet absent_surfaces) {
    operations.emplace_back(
        StampedRequest{{.command = RigChange{1, 2, absent_surfaces}}, ShowFrame(frame)});
  }

  /// Surface 1 is absent during ticks 121 to 124.
  void remove_and_admit_surface() {
    append_rig_change(121, {SurfaceId(1)});
    append_rig_change(125, {});
  }
};

TEST_F(AbsenceChecks, ExpectsNoPictureFromTheRemovalUntilTheNextPicture) {
  remove_and_admit_surface();
  remove_records(121, 126, 1);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects, DefectCounts());
  EXPECT_THAT(report.warnings, ElementsAre());
}

TEST_F(AbsenceChecks, CountsBlankTicksBeforeAndAfterTheAbsence) {
  remove_and_admit_surface();
  remove_records(120, 126, 1);
  remove_records(128, 128, 1);
  EXPECT_EQ(verify_show().ticks.defects.blank, 2);
}

TEST_F(AbsenceChecks, CountsBlankTicksOfOtherSurfaces) {
  remove_and_admit_surface();
  remove_records(121, 126, 1);
  remove_records(123, 123, 0);
  EXPECT_EQ(verify_show().ticks.defects.blank, 1);
}

TEST_F(AbsenceChecks, ChecksTheContentOfAnAbsentSurface) {
  remove_and_admit_surface();
  ++get_record(122, 1, 0).record.content_hash;
  expect_violations({Check::kWrongContentHash});
}

TEST_F(AbsenceChecks, DetectsAGoodRecordOfAnAbsentSurfaceThatWasNotPresented) {
  remove_and_admit_surface();
  get_record(122, 1, 0).verdict = Verdict::kMismatch;
  expect_violations({Check::kGoodRecordNotPresented});
}

TEST_F(AbsenceChecks, WarnsOfAnAdmittedSurfaceThatStaysBlank) {
  remove_and_admit_surface();
  remove_records(121, kLastTick, 1);
  EXPECT_THAT(verify_show().warnings,
              ElementsAre("surface-1 was not presented after `rig apply` admitted it"));
}

}  // namespace
}  // namespace cuelock
