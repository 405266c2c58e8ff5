# N1364: three gaps in the fixes of L28, W52 and N1011

- **Found by:** an independent tester, which was a model.
- **How it showed:** a replace's part without the filter's column emptied its interval. Parquet with `COST` and `SPEND` filled `spend` by name, though its path is `$.cost`. A part that was sent again with another `rows` counted as a repeat.
- **Cause:** parts meet no survey, only paths of several keys were checked against names, and a batch's digest was that of its text alone.
- **Fix:** such a part is refused, as is an append of CSV that loses every row that way. So is the Parquet file. The digest includes `rows`, if it is given.
- **Test:** three tests of `ProvenanceTest`, from `aPartThatLacksWhatTheFilterReadsIsRefused` on.
- **Cost:** none.
