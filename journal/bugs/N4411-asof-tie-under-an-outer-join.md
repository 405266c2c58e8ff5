# N4411: an `ASOF` tie below a large outer join lost rows, and doubled others

**Found by.** An independent tester (a model), on real processes of 0.6.0.

**How it showed.** A `RIGHT JOIN` of 1.5 million pairs gave one campaign's tags both with and without a match, and the other's not at all.

**Cause.** `RepeatingJoin` scans its larger side twice. The scan for unmatched rows read fewer columns, so the other row won the tie.

**Fix.** That of N4410.

**Cost.** That of N4410.

**Test.** `NearestTiesTest.forThePairsAndTheUnmatchedRowsOfAnOuterJoin`
