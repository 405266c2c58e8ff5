# N1600: other spellings of an unquoted date matched every row

**Found by** an independent tester, which was a model, as a lead.

**How it showed.** `DELETE ... WHERE day_no > 05/01/2030` compared with 0. `TIMESTAMP_TO_MILLIS(__time) > 20300105` compared with a time in 1970. Both were true of every row.

**Cause.** The fix of [L32](L32-unquoted-date.md) knew a date beside a number only with its year first. Beside a time that had become a number, it looked for arithmetic but not for an unlikely size.

**Fix.** A write also refuses a day and a month, in either order, before a year of two or four digits. The range of likely times also holds beside `TIMESTAMP_TO_MILLIS`, a cast to `BIGINT` and `EXTRACT(EPOCH ...)`.

**Not taken.** Following a time through arithmetic. `TIMESTAMP_TO_MILLIS(__time) / 86400000 > 20300` is a right way to count days, so any size may be meant there.

**Test.** `SlipsTest`, of which 11 cases failed before. **Cost.** A write must spell `20-1-10` as `9`.
