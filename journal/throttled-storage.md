# Throttled storage

The SDK tried a throttled request three times. A fourth `SlowDown` failed the job's attempt, and the next attempt read every file again (N2101).
With one read in 60 refused three times, a backfill of 600 files failed after ten attempts.

| Option | Verdict |
| --- | --- |
| More tries in the SDK | Its pauses count against each try's deadline of 2 s, and any number of tries loses to a long enough run. Not built. |
| The SDK's adaptive mode | It limits the whole client, so throttled reads of one prefix would hold up the leader's marks in another. Not built. |
| A retry in the lake's reader | It leaves out listings, exports and the cluster's own storage. Not built. |
| One back-off around every call, which goes on while the server takes any request | Built, as `S3Backoff`. |

A reply that sheds load now bypasses the SDK's retries, so there is only one back-off. Pauses are random, and their bound doubles from 20 ms to 1 s.
They start short because a commit may be waiting. Callers have few threads, so the pauses lower their rate without a shared limiter.

An outage is told from throttling by two facts: whether the server asks for fewer requests, and whether it has taken any other request of this client meanwhile.
Limits remain for a server that takes nothing, and for one object that is refused for ever. Nothing that watches for an outage waits for them, since a slow request already counts as trouble.

The limit was first 2 minutes everywhere. A push would then have waited as long as its router does, and some servers say `SlowDown` when they have lost their own quorum. So the cluster's own storage gets 30 s, as a silent one does.

## Results

Each is one run on 4 cores of a busy machine, against SeaweedFS behind a proxy. Every job took one attempt, and had all its rows.

| Throttling | Result |
| --- | --- |
| One read in 60, three times each, of 600 files | 8 s |
| None, of 100 files | 2 s |
| Three quarters of the lake's requests, and half of those to own storage | 44 s, with 1,595 refusals and no election |
| All of the lake's for 40 s | 41 s |
| All of own storage's | A push got 503 after 8 s, and the status said that storage is failing. Afterwards a push took 0.4 s. |
