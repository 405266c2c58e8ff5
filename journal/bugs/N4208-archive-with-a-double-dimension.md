# N4208: an archive could not be read by a dimension that is a double

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A chart by a floor price got 409 once its days were archived.

**Cause.** Such a stage has no `RollupNeed`, since the layouts that stores derive would merge a double's two zeros. Without one, no stored rollup was looked at, although those keep the zeros apart.

**Fix.** Such a stage reads the archives that can answer it, including existing ones. Giving it a need would have been shorter, but stores divide files among themselves by it, and old and new ones must agree during an upgrade.

**Cost.** It reads each day's archive, and no month.

**Test.** `ArchivesTest.anArchiveIsReadByADimensionThatIsADouble`.
