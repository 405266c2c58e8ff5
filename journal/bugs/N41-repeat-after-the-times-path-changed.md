# N41: a committed batch gets 400 once the time's `path` has changed (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** Push a numbered batch, move the time's `path`, and send it again. It gets 400, though its rows are stored.

**Cause.** W5's fix recognizes it, but `BatchReader.count` then reads it with today's time, only to report `rows`.

No fix has been tried, and there is no test yet.
