# Compacting a bulk load

## Problem

After a CSV load of 1.08 billion rows into one hour, the first compaction took 450 s, and two of three workers filled
their 22 GB of scratch disk. Later compactions of that hour took 56 s.

A plain load of 60 million rows on three cores did not show it, because merges kept up. Pausing the workers during
the load did. So we infer that merges had fallen behind in the large run, whose timeline was not kept.

| Cause | How we knew |
| --- | --- |
| An unmerged append holds every slot. Pieces were cut by slot alone, and grew until the input was read at most three times, so each could be most of the hour. | Both workers' scratch held all 3.0 GB of the input. |
| Another worker takes two pieces at once, and the lock's holder one. | By reading. It fits that the others ran out and the holder did not. |
| Each output takes rows from every page of such an input. Once those outgrow the checked pages, each output reads them all again. | A worker's only thread wrote 14 to 30 MB a second, against about 85 with less input at a time. |
| Appends were dealt to workers as if each writer sent one a second. So with two writers, one worker merged a whole load. | By reading, and `BulkLoadTest`. |

## Options

| Option | Verdict |
| --- | --- |
| A first pass that writes each slot apart to temporary objects | Reasoned only. Unstaged objects are deleted after ten minutes, and every job would pay two passes before its commit. |
| Hold the job back until merges have caught up | Reasoned only. Under a steady overload it never starts. |
| Deal such segments out whole, and let each piece write its own segment for each slot | Built. Every input is read once. If the result has far too many segments, the merge of a fragmented replace is the second pass, after the commit. |

One rule now cuts both a job among workers, by rows, and a piece or a merge into passes, by bytes: between buckets, else
between slots, else between segments. Passes reserve their room on the disk in turn.

## Measured

100 million unmerged rows, on three busy cores, one run each. Two workers took part, each with a 1.4 GB heap and one job thread.

| | Compaction | Most scratch of a worker during it | Afterwards |
| --- | --- | --- | --- |
| Cut by slot alone | 49.5 s | 2,997 MB | |
| Dealt out whole, in passes | 23.3 s | 345 MB | Merges tidied the output in 10 s, with up to 687 MB. |

## What it costs

A merge that must be cut between segments leaves a key's rows in one segment for each pass, and nothing tidies a merge's own output
until its next tier. That takes unmerged input of more than a quarter of the heap, or a very small disk.

## A load was written eight times

A real hour of about 20 GB filled 70 GB of disk before it had loaded. A hidden file stays for a minute, and for two more if a backup names it, and a load climbs
all the size tiers within that time. Each large append was first rewritten alone, though it was already sorted and had its projections.

| Option | Verdict |
| --- | --- |
| A shorter grace, from what routers really use | Reasoned only. It changes the rule by which files die, and backups would still hold them. |
| Gather large appends for some seconds | Reasoned only. One more timer, for a level and a half. |
| A large append is a run as it stands, and tiers grow eightfold while such appends come | Built. |

On row counts (`MergePolicyTest`), merges write each row of a billion 1.9 times at 5 million rows a second, and 2.7 times at 300,000, against 6.5.
The price is up to 33 runs in that hour while it loads, against 10.

`bin/varve bench --variant full --events 15000 --history-hours 24` loads 56 million rows in 30 s, so nothing has been deleted when it ends. One run each, on 8 reserved cores:

| Peak, as a multiple of the settled segments | Object storage | The store's disk, over its own settled size | Rows a second |
| --- | --- | --- | --- |
| Before | 4.97 | 2.38 | 1.82 million |
| After | 3.83 | 1.78 | 1.88 million |

A load that is shorter than the grace cannot stay within twice its size: the appends themselves are one and a half times as large as merged segments.

## The peak came after the load

On `full`, object storage still peaked at 2.1 to 2.4 times its settled size. We had blamed the grace alone. Running the policy's test on past the
load's end showed otherwise. At 5 million rows a second, each sweep makes a run of 5 million, and eight of those make 40. The next step would pass
the largest merge, so the load ended with 27 such runs. They were then all merged at once, while the last minute's files were still kept.

| Option | Verdict |
| --- | --- |
| Hold merges back while hidden files are over a budget | Reasoned only. Queries would meet thousands of unmerged appends for minutes after a load. |
| A growth of 32 for every tier | Reasoned only. A steady stream of large pushes would keep 49 runs in its hour, against 27. |
| A run of 4 million rows or more waits for a merge of 154 million rows, which no later merge can double | Built. |

| On row counts, at 5 million rows a second | Times that a row is written during the load | After it | Most runs |
| --- | --- | --- | --- |
| Before | 1.9 | 1.0 | 33 |
| After | 1.8 | 0.1 | 36 |

One run of `full` at true size, at `fba11f2` on 32 cores, then peaked at 1.87 times in object storage and 1.25 on the store. The threshold was
first two outputs, which for a narrow table is more than a sweep's rows, and brought the third tier back.

The goal still depends on the load's speed, since a minute of hidden files is kept whatever the size. `bare` peaked at 2.13 and 1.47. `bench hour`, which loaded the same hour in
142 s, ended its load with 44 GiB, about 2.2 times. Only a shorter grace would mend that.

A rewrite of a table's only hour cannot stay under twice its size, in storage or on a store: both versions must be whole at the switch.
