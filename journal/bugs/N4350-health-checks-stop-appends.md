# N4350: health checks without a token stopped all larger appends

**Found by.** An independent tester (a model).

**How it showed.** Some dozens of connections sent the head of `GET /health` with a large `Content-Length`. Every body of over 16 KiB then got 429. A tenant could do the same at `/v1/sql`.

**Cause.** The declared length was charged to the node's one budget, whoever asked.

**Fix.** A caller without a token may send 1 KiB. The others draw on [a share for each caller](../shares-of-budgets.md).

**Cost.** One name's tokens no longer get the whole budget. A tenant's body of over a quarter of it gets 413, and so does a reader's of over half.

**Test.** `HttpServerTest.aCallerWithoutATokenCannotReserveRoomForABody` and `aTenantsStalledBodiesLeaveRoomForAppends`
