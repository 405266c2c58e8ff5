# K12: patterns and periods disagree on zones

**Found by** a developer, while comparing functions with Druid.

**How it showed.** `TIME_FORMAT` took its zone rules from Joda-Time, and `TIME_FLOOR` from the JDK.

**Cause.** Each library has its own copy, of its own age.

**Fix.** `JdkZones` gives Joda-Time the JDK's rules, also for zones that are named in parsed text.

**Test.** `EdgesTest.patternsAndPeriodsAgreeOnEveryZonesRules`.

**Cost.** None measured.
