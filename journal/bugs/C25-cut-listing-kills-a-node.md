# C25: one cut S3 listing killed a node

**Found by** an independent tester, which was a model. Its proxy broke one listing of each node between the reply's headers and its body, while metadata was paused. The router, store, worker and writer exited.

**Cause.** The SDK peeks into a 200 to see whether it holds an error, and throws an `UncheckedIOException` if that read fails. Five places turned the SDK's exceptions into storage errors, and four of them caught only `SdkException`.

**Fix.** `S3Calls` makes every call, for storage and the lake, and throws one checked exception, so the compiler makes each caller translate it. `S3WholeReplies` reads a reply's document to its end before the SDK parses it, and has a cut one repeated. That also ends two smaller faults: one cut reply failed an export for good (half of B22), and a listing that was cut within its body was not repeated. [L31](L31-empty-200-counts-as-success.md) has the rest of the design.

**Test.** `S3RepliesTest` makes each kind of call to SeaweedFS, and spoils each of its replies in eight ways. A call must be right, or `UNAVAILABLE`. 18 of its 19 tests failed before.

**Cost.** A page of a listing is held as bytes and as text while it is checked.
