# N2563: a store that skipped its warm-up got its whole share at once

**Found by** a review of changed tests. It came with the deletion of the slow start, and was never released.

**Cause.** A slot's queries stay with one copy until that has up to three more legs than the other. A cold store so had four scans of 100 ms in a row, and 1% of all answers took over 84 ms.

**Fix.** A store that has legs and has ended none counts one more leg for each millisecond of that, up to four in all. So it gets one leg at a time beside an idle copy.
A first version added up to three at any load. That stirred the choice among full stores, and `aFloodOnAllKeysWastesLittleWork` repeated 15% of its legs, against a limit of 10.
This needs no notion of a cold store, and also steers around one that is paused or waits for a core. A long scan on an otherwise idle store sends that slot's other queries to the second copy meanwhile.

**Test.** `BrakeTest.soDoesOneThatSkipsItsWarmUp`, with its limit of 50 ms.
