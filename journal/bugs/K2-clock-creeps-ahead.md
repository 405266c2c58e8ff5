# K2: retention believes a clock that creeps ahead

**Found by** the developers, who left it open in [retention-clock.md](../retention-clock.md).

**How it showed.** In virtual time, a hundred jumps of five minutes dropped rows eight hours early.

**Cause.** Each jump was compared with the ten minutes' tolerance by itself.

**Fix.** Jumps ahead add up, and a jump back makes up for them, so leaders whose clocks differ can take turns. The sum fades by ten minutes a day, so that
daily restarts need nobody. Beyond ten minutes, retention runs late until an operator accepts the clock.

**Left.** A clock that gains under ten minutes a day, or that simply runs fast, is believed. The log carries only the leader's time, in which neither differs
from restarts or from time passing.

**Test.** `CalendarTest.aClockThatCreepsAheadIsBelievedForTenMinutesInAll`.

**Cost.** Outages of metadata that add up to over ten minutes in a day need `POST /v1/clock/accept`.
