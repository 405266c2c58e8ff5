# E17: a token file that cannot be used keeps rights

**Found by** a model that compared the manual of 0.4.0 with that of 0.3.0.

**How it showed.** If `tokens.json` was deleted or unreadable, every token kept its rights. So did a token in a file whose only list was renamed, as to `revoked`.

**Cause.** A node narrowed rights only from bytes that it had read. A lenient reader took an unknown heading for a typo, so that [a slip locked nobody out](K29-revoked-token-in-broken-file.md).

**Fix.** After two readings in a row that give no usable file, half a second apart, the node refuses every token. The first usable one ends that. The lenient reader is deleted.
One fault is known to be safe: wrong commas, which carry no meaning in JSON. Such a file is read by the strict parser with its commas put right, and a token stays if it has the same grant there as in the last good file.

| Option | Why not |
| --- | --- |
| Keep the reader, and refuse all only if the file is unreadable or has no known list | It mends the two cases that were reported. But `"disabled": true` in an entry, or a list `"revoked"` beside the old ones, is invalid too, and leaves the token in its place. No reader can tell those from a harmless slip. |
| Refuse all for every fault | It was tried. Adding or removing a token most often goes wrong at a comma, and the appends that run beside `TenantsTest` then failed. |
| Wait longer than a second | A removed token would live that much longer than the manual says. |
| Answer 503, so that clients try again | Avatica's HTTP client repeats a 503 in a loop, so JDBC clients would hang and flood the router. |

A tester then stalled the readings for 8 s with an unclosed string of 20,000 quotes, since the search for commas began again at each. It now takes such a string whole.

**Test.** `TokenReloaderTest`, and `TenantsTest.tokensChangeWithoutARestart` on real processes.

**Cost.** Any other typo, any typo in a UTF-16 file, or a save that takes over half a second, stops a node's clients and its metrics until the file is whole. No restart is needed, and nothing that was acknowledged is lost.
