# Long lists of keys

## The problem

Workloads with long lists of keys had p99s of 17 to 26 ms. We first guessed at the stores, which look each key up in each segment's dictionary.
In a profile of the bench's `payments`, that was 6% of a store's samples, and nothing else stood out. But the bench's lists are short, and few in their lengths.

A plan is cached by its shape, which has a slot for each value. So each length of a list was parsed and bound anew, and the cache held only about a hundred such shapes. They pushed other plans out too.

## Options

| Option | Verdict |
| --- | --- |
| One slot for a whole list | Not built. It is the cleanest, but the binder restates each value in its column's type, and stores would need a new kind of parameter and so a new version of messages. |
| Pad each list to a power of two | Not built. A query would carry up to twice its values to each store. |
| **Repeat the last value, up to one of four lengths in each doubling** | It adds under a quarter, and only the lexer knows of it. Lists of up to 16 stay as they are. |

## What it gains

A scratch test lexed and planned 500 top lists with string keys, and compiled the first stage after each miss. The figures are the thread's CPU time, in the second and third round of one JVM for each version, on a busy machine.

| Keys | Before, µs a query | Misses | After | Misses |
| --- | --- | --- | --- | --- |
| 20 to 200 | 555, 288 | 171 | 61, 53 | 15 |
| 200 to 2,000 | 4,746, 4,125 | 478 | 311, 280 | 14 |
| Always 100 | 31, 17 | 1 | 28, 20 | 1 |
| Always 1,000 | 142, 102 | 1 | 144, 125 | 1 |

It has not been timed on a cluster. Lists in a select list still miss more often, since equal values there share a slot. Filtered top lists on strings were not studied.
