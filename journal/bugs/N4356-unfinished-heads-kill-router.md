# N4356: unfinished heads without a token filled the router's heap

**Found by.** The author of the fix for N4350, in a search for the same mistake.

**How it showed.** 4,000 connections without a token each sent 6,000 headers of five bytes, and no end. A router with a heap of 768 MiB exited.

**Cause.** A head of 30 KB takes about 700 KB once it is decoded, and nothing counted it. Idle connections without a token could also take all 20,000 places.

**Fix.** `Strangers` charges input by its bytes and lines before the decoder gets it, until the connection shows a valid token. At the limit of connections, the oldest without a token gives way.

**Cost.** A connection without a token is asked to close after about ten small requests. One that needs more than 8 KiB while that share is full is closed without an answer.

**Test.** `HttpServerTest.unfinishedHeadsWithoutATokenAreBounded` and `StrangersTest`
