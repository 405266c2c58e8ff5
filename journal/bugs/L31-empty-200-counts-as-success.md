# L31: an empty 200 from S3 counted as a success

**Found by** an independent tester, which was a model. Its proxy answered one `CompleteMultipartUpload` with a 200 and no body. The export succeeded with a manifest and no file.

**Cause.** Every call took the absence of an exception for success, and the SDK parses an empty body as a result with no fields. The test for the fix showed that the kind was much wider. After an empty 200:

- a put, an upload in parts, a delete and an abort returned with nothing done;
- a listing was empty, and an object had no bytes;
- a range was `DAMAGED`, as if its object were too short.

A conditional put also claimed to have won after a 200 that held an `<Error>`.

**Fix.** `S3Calls` asks each reply for proof, and repeats the call if there is none.

| Call | Proof |
| --- | --- |
| A listing, or the start or end of an upload | The document of that call |
| A put, a part or a whole get | An `ETag` |
| A range | A 206 with as many bytes as it announces, also if those are too few |
| A delete or an abort | A 204, or that the thing is gone |

No call uses `HEAD` any more. The HTTP client takes the end of a connection for the end of the headers, so only a body shows that they came whole.

| Option | Verdict |
| --- | --- |
| Check the `ETag` at the end of an upload only. | It leaves all the other calls wrong. |
| Always demand an `ETag`. | The first plan. Small servers that keep no tags worked with 0.4.0, and would stop. |
| Read back an object whose put had no tag. | An object that alone cannot be read would then fail its put. |
| Accept a reply without a tag only if a listing has the object at that size, and without a tag too. | Chosen. A server with tags never passes this way. |

**Test.** `S3RepliesTest`. The scripted servers of `S3FailureTest`, `WebIdentityTest` and the benchmarks' rig now send tags, as S3 does.

**Cost.** A healthy S3 server gets no more requests. One without tags gets a listing after each put and whole get. On such a server, an empty 200 to a put still passes if an older object of the same size has that key.
