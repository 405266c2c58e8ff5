# N4357: the heads of a caller with a token are not counted

**Found by.** The author of the fix for N4356, in a search for the same mistake.

**How it showed.** A tenant's connections keep unfinished heads far beyond its share. By N4356's figures, about a thousand would fill a heap of 768 MiB. That was not run with a token.

**Cause.** The meter of N4356 leaves a connection once it has shown a token. It cannot stay, since it counts all heads so far, and the decoder does not tell what it still holds.

**Fix.** None yet. A decoder of our own could report the bytes of an unfinished head and of waiting requests, to be charged to the last token's share.

**Test.** `HttpServerTest.soAreThoseOfATenant`, which is marked as a known bug
