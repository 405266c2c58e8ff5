# Admission: credits at the router, one fair queue at the store

**Problem.** Eight things could refuse a query and four kinds of thread could run one. A router refused a *shape* of query once it had
waited a second, so one busy advertiser got the others' queries of that shape refused, and every overload began with a second of late
answers. A scan that overran its thread was thrown away and started again, up to twice. Hedges had no budget. [The old design](overload.md) has its own entry.

## Credits

The aims pull apart. Under overload, answers must stay under 100 ms, so the queue must be short. On a cold or starved machine no query may be
refused, although the queue is seconds long. The rules below were reasoned against both, and only the last was built.

| Rule | Why not |
| --- | --- |
| The store grants credits from its own queue delay | Much of a busy store's backlog lies in its sockets, where it cannot see it. The router's round trip includes that. |
| Credits = answers a second × 40 ms (Little's law), with a floor | A floor that carries a cold store, about 500, is 170 ms of a warm one that answers 3,000 a second. |
| CoDel: refuse once the delay has stood for an interval | A cold start stands for 10 s. |
| One credit more for each prompt reply, one less for each late one | It steers the median. In a fair queue the busy keys wait far longer than the median, and light replies hide a flood of heavy ones. |
| **Each reply over 25 ms takes a credit, and 200 come back each second** | Built (`Credits`, between 128 and 2,048). |

What tells the two cases apart is how *many* answers are late, not how late they are. A cold store at 100 queries a second cannot make 200 late replies a second,
so it keeps all its credits. An overloaded one makes thousands, and loses credits until only 200 a second are late: 2% at 10,000 a second.
A store that answers under 200 a second therefore keeps a long queue. Its queries are heavy, and their senders would rather wait.

A cold store does not start with few credits, as we first meant it to. That would turn a cold cluster's slow answers into refusals. Routers already prefer the copy
with fewer calls waiting, so a cold store beside a warm one gets only what it answers.

**Who is refused.** This is the dynamic threshold by which switches share a buffer. A query pays for all waiting calls, and again for those of its table (½), shape (1) and key (2).
One key can then hold 22% of the credits, one shape 40% and one table 62%, and no list of offenders is kept. A query that had credit needs none to leave a store
that failed: without that rule, the simulation refused 527 of 600 queries after three stores died, because abandoned attempts still held their credits.

## The store's queue

It is fair by tenant, then table, then key. A level is needed for tables, since a flood over 10,000 keys has no busy key. A flow is forgotten when it is idle. Ranking by the time used in the
last second was rejected on paper: the largest advertiser's light queries would wait behind heavy queries on keys that nobody had asked for.

A piece of a scan cannot be cut short, and a regular expression can make one take seconds. Three ways to yield inside one were considered.

- Virtual threads cannot be given our own scheduler.
- Letting the thread run on at a lower priority cannot be undone without privilege, and in a cold JVM every piece overruns.
- **The thread parks at its next check of the deadline, and its core goes to another thread.** Built. It may hold a lock that others need, so it goes on by itself after a second.

One restart remains. Most scans run on the I/O thread that read them, which cannot park. One that holds it for 5 ms is queued afresh, and no scan starts there for the next 250 ms.
That replaced the table of shapes' habits.

## A router that is itself the bottleneck

Its backlog is the connections that are ready in one round of an I/O thread, so each thread has the same kind of credits for requests in a round. The excess gets a ready-made 429 before its
body is parsed. Nothing is known of an unread query's key, so this cannot be fair, except that connections which were just refused pay double.

An I/O thread accepted only 16 connections a round. Clients open most when rounds are longest, so the listen backlog overflowed, and they waited out TCP's retries. Accepting now has its own thread.

## Measured

MEASURED

## Where a query's CPU goes

Sampled at 8,000 queries a second on 8 reserved cores of a 32-core virtual machine, before stores had layouts: 120 µs in the router's I/O threads and 330 µs in a store.

| Router | Share |
| --- | --- |
| System calls: two sends, two receives and the waits, with loopback TCP and waking the peer | 41% |
| Writing the result as JSON | 10% |
| HTTP: decoding, routing and encoding | 9% |
| Choosing a store, and the RPC's encoding and decoding | 10% |
| The request's JSON | 5% |
| Lexing, and finding the plan | 6% |

The floor is those system calls, about 50 µs, and no other item is worth more than 3% of a whole query, so none was rewritten. In a store, handing scans to other threads took 7%, its sockets 8%, and
the rest was the scan. At 0.45 ms a query, 60,000 a second take 27 cores before the clients' own work.
