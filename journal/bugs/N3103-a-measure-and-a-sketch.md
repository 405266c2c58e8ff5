# N3103: archived days refuse a query with both a measure and a sketch

**Open.** A sketch is a layer of its own, without measures, and a scan reads one layer of a day. So such a query needs rows, and gets 409 where those have gone. It never gives a wrong answer.
Two queries give the same figures. The cure is a planner that makes two scans of it, as [the trial](../trying-archives-and-the-standby.md#a-measure-and-a-sketch-in-one-query) found.

**Test.** `ArchivesTest.aQueryMayTakeAMeasureAndASketchOfOneProjection`.
