# A manual that teaches

## The problem

The manual had grown to 336,000 characters with the README and without the protocol, although it had been [halved once](packages-and-manual.md#the-manual). Each fix had added its sentence, so a page's rare cases
hid its task. The page on ingestion had 29,000 characters, and never produced or queried a Kafka record. `DELETE` had no grammar. Known issues filled half of the README.
Earlier cuts had saved space by packing sentences, until some could be read only by someone who knew the code.

## Options

| Option | Outcome |
| --- | --- |
| Tighten each page where it stands | Not tried again. It is what made the riddles, and it leaves pages in the order in which features arrived. |
| Delete the rare cases | No. Many are the only statement of a rule outside the code and its tests. |
| Sort pages by what the reader wants, and move mechanisms and rare cases to one page for contributors | **Chosen** |

A sentence stayed if a user needs it before acting, or if Varve would do something surprising in silence. It went if an error message explains the case when it happens.

## Sizes

These are thousands of characters by `wc -m`, without the protocol.

| Part | Before | After |
| --- | --- | --- |
| README | 12 | 4 |
| Index | | 2 |
| Tutorials | | 13 |
| Concepts | | 13 |
| Guides | | 55 |
| Reference | | 46 |
| Operations, with the pages on performance and the known issues | | 56 |
| **The manual** | **336** | **189** |
| Internals, for contributors | | 65 |

So nearly half of the cut is a move to [Internals](../core/INTERNALS.md). The rest is repetition, copied output in the runbooks, a list of minor metrics that `/metrics` gives anyway, and refusals that explain themselves.

## The tutorial's broker

Kafka's own archive or image would have been the usual start, but no test could run that step. The demo already brings a broker, so `varve demo kafka` runs it alone, in about 50 lines.
`ManualExamplesTest` starts that command once, beside its cluster, for both tutorials that need Kafka. They were also pasted into a shell once, with the real `kcat`.

## What the rewrite found

- No test tied the known issues to their `@KnownBug` marks, though we had believed so. `ManualTest` now compares ids and tests in both directions.
- The README said that `RollingRestartTest` still failed on two cores, three days after [it had passed there](bugs/K20-K21-two-and-three-cores.md).
- No page said that corrections are refused over the Postgres protocol.
- Examples that were safe on separate pages could race on one. An `UPDATE` that is only submitted may hold the lock that the next example asks for, so that example now shows how to wait for a job.

Nobody has yet read the new manual without knowing the product.
