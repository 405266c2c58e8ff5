# The console draws from a bounded picture

## Problem

`GET /v1/tables/T/timeline` lists every segment, asks the leader each time, and refuses past 250,000.
A page that polled it each second would fail on a large table. It would also miss what is most worth
seeing, since an upgraded segment is committed and merged away in about a second.

## Decision

The router makes a picture of bounded size from its own
snapshot: six numbers for each of 744 buckets, and the latest 48 segments of 12. Summaries are cached by
the identity of the bucket. `PainterTest` holds a frame of a million segments under 100 kB. Lineage is
taken from the feed at the snapshot where a lock ends, so polling can be slow and miss nothing.

With 720 hours of 200 segments each and no worker, timed by a Python client on a busy 32-core machine:

| request | bytes | first | median |
| --- | --- | --- | --- |
| the full listing, 3 times | 30,462,043 | 589 ms | 299 ms |
| the picture, 30 times | 70,954 | 152 ms | 6 ms |

The table was still, so the median is with every summary cached.

We poll instead of pushing: the HTTP server sends whole responses, and a browser's `EventSource` can't
send a token.

## What the screenshots changed

- Heights by the square root of rows left every hour of the demo but the current one a few pixels tall.
  They are now logarithmic.
- Colours taken in turn gave a new version the colour of one that it was replacing. It now avoids them.

## Found on the way

The test of comparing a floored time with the largest long hung instead of failing. Flooring to days in
a zone with daylight saving multiplied past 2^63 unchecked, and its search never ended. Any query could
have held a thread that way. The multiplication is now checked.

## After the release

| Found in a browser | Cause | Fix |
| --- | --- | --- |
| Without quorum, navigation froze for 8 s | One request is in flight for the page, and the next page waited for it. | Leaving a view aborts its requests. |
| Old lag looked current | A card kept its figures while its request hung. | Each answer starts a 4 s timer, which redraws the card with unknown ends. It needs no failure to be noticed. |
| A held lineage switched | The router sends only the latest replaces, and a held one fell back to the first of them. | The page keeps its own copy. |
| A link showed another table | A name that was not yet in the list, or was percent-encoded, fell back to the first table. | No table stands in for a named one. |
| Text was overprinted at 390 px | Pictures were drawn at the screen's width. | They have a least width, and scroll. The test compares every pair of labels' boxes. |

History is asked of the metadata leader, which the timeline page had never done. So it is fetched every 5 s beside the picture,
which does not wait for it. Reading every answer's long numbers as `BigInt`, for the sake of its sums, broke the lineage of a `DELETE`
with no bounds in time, whose ends are such numbers. Only the sums are read that way now.
