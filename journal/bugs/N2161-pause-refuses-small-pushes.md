# N2161: a pause of 200 ms got one-row pushes refused

**Seen.** `FearedRacesTest` failed once, at a load of 110. One of its 48 producers of one-row batches got 429, "The writer is busy with other batches".

**Cause (read).** A writer refused every push while any batch had waited 200 ms for a decoder's thread. That limit was meant for a queue of large batches.
It also fired after a pause of the process or a wait for a core, when the whole queue was a few kilobytes, and would have been gone in milliseconds.
The writer's log was not kept, so the pause itself was not seen.

**Fix.** `DecodeQueue` counts the bytes that wait or are being decoded, and 4 KiB for each batch. A long wait is a backlog only behind at least 1 MiB of those.

**Rejected.** A longer limit would move the same fault to longer pauses, and let real queues grow. Having the test repeat after a 429 would weaken it.

**Test.** `DecodeQueueTest`, whose first case fails without the count of bytes. The fault test is unchanged.
