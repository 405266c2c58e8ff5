# E17: a token file that cannot be used keeps rights (open)

**Found by** a model that compared the manual of 0.4.0 with that of 0.3.0.

**How it shows.** If `tokens.json` is deleted or unreadable, every token keeps its rights. So does a token in a file whose only list was renamed, as to `revoked`.

**Cause.** `TokenReloader` narrows rights only from bytes that it has read. `BrokenTokenFile` takes an unknown heading for a typo, so that [a slip locks nobody out](K29-revoked-token-in-broken-file.md).

**Not yet tried.** Refusing every token while the file is unusable would replace all of that guessing, at the price of an outage after each typo.

**Test.** `BrokenTokenFileTest.aTokenThatWasMovedOutOfTheOnlyListLosesItsRights`, which is expected to fail.
