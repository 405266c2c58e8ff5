# Reading users' files

**Problem.** Spend must be exact, so a value that is misread is worse than a batch that is refused.
All formats fit values to columns in one class, `RowAssembler`, which accepts a spelling only if it
has one meaning.

**Check.** A four-row CSV and its NDJSON twin were saved again in 71 and 51 ways (encodings, line
ends, separators, title rows, number and date styles) and appended to a running cluster. One was
misread: with a space after each comma, strings kept the space. The header now decides whether
that space belongs to the separator. 20 were refused with the line and the cause. The rest gave the
clean file's rows, or the change that was made on purpose. 500,000 damaged inputs gave only rows or
a 400 (`DecoderFuzzTest`, with `-Dfuzz.cases=500000`).

**Times.** The accepted years, 1900 to 2199, are fixed and don't follow the clock, so a record that
is read twice is judged the same way. A narrow window round the present was rejected because
history is loaded through the same paths. Times scattered inside the range are slowed instead: a
task stops reading at 1,000 buckets until its next commit.

**One parser or many.** A Jackson parser for each record keeps a bad record from touching the next,
but allocates heavily. Clean records first shared a parser whose input ends with each record, and
anything unusual was read again alone. On 11-field events, in three runs of each on a busy machine:

| | Bytes allocated a row | ns a row |
| --- | --- | --- |
| A parser for each record | 1,282 | 760, 1,022, 1,405 |
| A shared parser | 612 | 669, 674, 1,217 |

The garbage halved. The gain in time is within the noise. CSV of the same rows took 440 to 520 ns.

In a lightly loaded writer, which has only the simple compiler, that parser was still 22% of 74 ms of
CPU a second. `PlainJsonReader` now scans a record's bytes in place, and expects each name to follow
the one that it followed last time. It takes 14% of 36 ms. It gives no reasons: whatever it does not
accept goes to a Jackson parser of its own. 900,000 records, three quarters of them damaged, got the
same verdict and cells as from Jackson alone (`DecoderFuzzTest`, with `-Dfuzz.cases=300000`).

**Parquet's types.** Doubles reached string columns through Java's own spelling, so pandas' ids with gaps became `42.0` and `1.2345678E7`. Putting 36 kinds of value into five
column types (`ParquetTest`) showed more of the kind: a float that had lost digits passed as a long, 1.0 was refused as a boolean, and a timestamp with no zone gained a `Z`.
Afterwards 77 and 55 variants of a CSV and an NDJSON file were appended, and loaded, on a running cluster. None was misread.

**Seconds in a table of milliseconds** are still accepted by appends and streams. They are valid times of January 1970, and the protocol's tests hold that no valid row is skipped.
