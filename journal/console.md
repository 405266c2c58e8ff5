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
