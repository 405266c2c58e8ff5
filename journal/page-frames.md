# Pages in frames that are reused

**Problem.** Each open segment had a range of addresses, and the pool freed memory by unmapping whole files. In a burst of `cold`, `PagedFile.load` took
[half of a store's CPU](fetching-without-threads.md#trials-on-cold), in page faults, `madvise` and opening files. Old weeks and the last day share files, so each eviction took the busy pages too.

**The limit.** A page from the kernel's cache needs one copy and one checksum of 16 KiB, which is about 2.5 µs. A busy page should never be loaded again.

| Option | Verdict |
| --- | --- |
| Unmap single pages | [Tried before](month-cache.md#what-lost). Each freed range interrupts every core. |
| Cold scans read through their thread's own pages | [Tried before](fetching-without-threads.md#trials-on-cold), with no gain. |
| Frames that readers pin | Reasoned. Every read of a busy page would write a shared cache line. |
| Frames, with a count of evictions for each file | Reasoned. The count and the page's entry would be two cache misses a read. |
| **Frames, with one stamp for the pool** | Chosen. Pages leave 128 at a time, so the stamp changes seldom and stays in every core's cache. |

A file has an `int` for each page, which names its frame and has a bit that a reader sets. An absent page's entry says when it left, so the eviction order has its ghosts for nothing.
That is 4 more bytes of heap for each page of an open file, and about 50 for each frame. The frames are one mapping with huge pages, which pays for the lookup.

The price in code is that neighbouring pages are no longer neighbours in memory. Decoding stops at a page's end and goes on in the next, and the field that lies in both is read by itself.
Only `match` copies its fields first, when they cross. A test compares every kind of read with the plain one at 20,000 places near an end.

## Figures

Four threads read 360 files of 6 MB, three columns in each. A *day* is a Zipf key in 24 files, and a *week* an even key in 168. Five days come with each week.
The figures are CPU time in µs, from three alternate runs on a busy machine. The program is not in the repository.

| Pool | Read | Whole files | Frames |
| --- | --- | --- | --- |
| Everything fits | A day | 23, 19, 24 | 23, 22, 20 |
| | A week | 379, 363, 385 | 331, 299, 291 |
| 64 MB | A day | 303, 348, 512 | 70, 72, 87 |
| | A week | 6,852, 7,738, 11,755 | 3,879, 4,535, 6,090 |

**Frames alone did not cure `cold`.** With them, a store still refused 796 queries on the last day in three bursts, and loading pages took 24% of its CPU, for a pool of 31 MB.
The rest was [the disk's cache](cache-under-floods.md).

**A wrong guess.** At first a page's uses were ignored for only a thirty-second of the pool. A scan reads a page when it plans and again when it decodes, so its pages passed for busy ones. It is now an eighth.

## What stands in the way

A load takes 7 to 8 µs, three times its limit. A quarter is opening and closing the file, and an eighth the second copy, from the thread's buffer to the frame.
Open files were not cached, since a deleted file that is open keeps its disk, and an erasure must not leave one. That would save about 6% of a store in a burst.

A pool gives its memory back only when it is empty, so a store's resident size is now its highest so far.
