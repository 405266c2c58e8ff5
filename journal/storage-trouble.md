# Slow storage, and one node without it

Times are of a one-row push, from the fault to its answer, on 8 reserved cores of a 32-core virtual machine.

## The rig

A proxy in front of SeaweedFS was the obvious choice. It cannot tell nodes apart without a port for each, and SeaweedFS adds a latency of its own.
The rig has a small S3 server instead, and each node's SDK names the node in its user agent (`sdk.ua.appId`), so the product has no hook. In the simulation,
seeds below zero have the latency and the cuts. The summed fingerprint of seeds 100 to 209 was the same before and after.

With 48 writers and 300,000 events a second on 8 cores, it served 61 puts and 280 gets a second, and ingestion held. The standard 1,500 queries a second did not: two thirds were
refused or failed, with every core busy and no answer wrong. That run cannot say how much of it was the storage's latency.

## Elections

The release claimed the term inside the real vote: a listing, a get and a put, within Ratis's 250 to 375 ms. At 80 ms a request each vote timed out,
and used its term up. Weighed by reasoning:

| option | drawback |
| --- | --- |
| A longer election timeout | Every failover pays for it, and some latency always beats it. |
| Claim after winning | The winner's first entry makes a stale log look newest. |
| Let a late claim serve the next term | Another may have led in between, and a term would no longer have one claim. |
| Claim the next term during the pre-votes | Two candidates could keep ending each other's term. |

The last was built. Pre-votes use up no term, so they go round until the claim is in, and the real vote needs no storage. A candidate that
finds a rival's claim gives it a second before it tries the next term.

At 200 ms a request, eight pushes took 2.3 to 2.5 s and one 3.4 s, of which 0.9 s is the push itself. In that one a term was claimed and never won. See [below](#terms-that-were-claimed-and-lost).

## Who gives way

A timeout alone ("no mark for 3 s, so step down") is wrong in an outage for all: nobody can be elected, answers turn stale, and writers drop
live rows for nothing. So a node compares. Another node must succeed, then its own try must fail, and then another must succeed again. The second
success tells a cut from a stall of everyone that began in between. Leaders, writers and workers share that test (`Dependency`), for storage and for Kafka.

- A leader gives way by dropping its claim, after which its transport is silent. Stepping down through Ratis raises its term, which would spoil the successor's claim.
- A writer ends its own session, so tasks, pushes and jobs move by the rules for a dead node. Moving only its tasks would need catalog state, to stop the next balancing from moving them back.
- It rejoins when it succeeds, and also when the others fail, or two writers that each lack one Kafka cluster could both stay out.

The comparison first began when a mark was 1 s late. At 200 ms a request, a cut-off leader then cost 5.1 to 5.2 s, and at Amazon's latency 2.8 to 3.2 s. It now begins at 0.5 s, and one run of each on busy cores gave 4.3 and 2.9 s.

## Retries

Amazon advises a second try after 2 s. Three tries of 2 s failed the contract test on SeaweedFS, and so did 2, 4 and 8. Our first guess, a slow first volume that
the test's set-up should wait for, was wrong: its log shows that it holds writes until 15 s after its start. A fourth try of 16 s gets through. The SDK has one limit for all its attempts, so the doubling is ours.

## Terms that were claimed and lost

Reading Ratis 3.3.0 gave three causes of slow or needless elections. All are worked around in `RaftTransport`.

| Seen | Cause | Change |
| --- | --- | --- |
| The push of 3.4 s above | A voter that is itself asking for pre-votes answers a real vote only once its own round has ended (`RaftServerImpl.requestVote` joins it). With a paused peer that takes as long as the candidate waits. This is from the source: we did not catch it in a log. | A real vote ends the round. |
| Terms 3, 4, 6 and 7 within 23 s, on overloaded cores | A leader steps down when a majority's replies are 375 ms late. The logs show leaders giving up seconds before anyone took the witness. | A follower counts as present while a call to it is open, for up to 2 s after its last reply. |
| One push of 5.3 s in 20, after the first change | A leader that wakes from a pause holds the server's lock while it waits 5 s for its appenders. One that has just heard of a later term waits for that lock. The replica could not vote when the next leader was paused. | The transport passes the later term on without the lock. |

At 200 ms a request, on 8 reserved cores, the other 19 pushes of that run took 1.95 to 2.34 s, and none of its 20 elections lost a term. With all three changes, 22 of 22 took 2.00 to 2.24 s.

## Slow for all

On a saturated disk, 20 writers stepped aside at once: their probes got 2.5 s, and the others' tries 8. Now both get the same.

## Slow for all, and cut off for one

That cure had a fault of its own (N2100). The others' tries got 1 s on a replica and 2.5 s on a writer, and a slower success counted as an outage for all.
With writes of 1.1 s, a leader that was cut off kept its term, and no push succeeded in 60 s.

| Option | Result |
| --- | --- |
| A longer limit for both | Every handover on quick storage pays for it, and some latency always beats it. Not built. |
| A limit of some multiple of the first success elsewhere | It compares one sample with one, and the other side is the quicker of two peers. Not built. |
| Races | Built. |

In `Comparison`, a first success elsewhere opens four races in a row. Each starts a try here and one elsewhere. Any success here ends the comparison, even that of an earlier race,
and so does a failure elsewhere. The old limit is now only the least time, over which the races are spread, so quick storage hands over as soon as before.

With exponential delays for all and two peers, 0, 21 and 35 of 1,000 comparisons gave a wrong verdict, at means of 0.1, 1 and 5 s (`ComparisonTest`). By calculation, two races would give one in three
at long delays. The work itself must also still be waiting, which makes a needless handover rarer again.

The leader's check also has a loop of its own now. It had shared one that can wait 30 s for storage. That was found by reading.
`CutOffLeaderTest` ran out of its 120 s before the change.
