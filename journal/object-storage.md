# Object storage: a directory and S3 under one contract

**Problem.** Files are deleted, queries fail and metadata replicas recover on what storage says. So
"missing", "too short" and "out of reach" must mean the same on a directory and on S3. One contract test
runs on both, and on the fake that other tests use.

| S3's behaviour | Source | What the code does |
| --- | --- | --- |
| A listing has at most 1,000 keys a page. | The SDKs' reference for `ListObjectsV2` | Pages, and sorts the result itself. The contract lists 1,005 keys. |
| Parts are 5 MiB to 5 GiB, and at most 10,000. | [Multipart upload limits](https://docs.aws.amazon.com/AmazonS3/latest/userguide/qfacts.html) | Uses 16 MiB parts, and larger ones if that would take too many. |
| Completing an upload can answer 200 with an error inside. | The SDKs' reference for `CompleteMultipartUpload` | The SDK raises it, and the upload is aborted. Tested on a scripted server. |
| `If-None-Match` gives 412 if the key exists, and 409, to be retried, in a race. | The SDKs' reference for `ifNoneMatch` | Retries 409 three times. Tested on a scripted server. |
| A range that runs past the end is cut short without an error. | HTTP's rule for ranges | Compares the length, and fails as damaged. |

**Found by reasoning.** The SDK repeats a conditional put whose reply was lost, and then gets 412 from its own
first attempt. Each such put carries a random tag, which is read back after a retry that ends in 412.

**Found while writing the tests.** Deleting from a directory that had vanished counted as success, which
would have let metadata forget files that still exist. A missing root is now an outage for every call.

**Not done.** Nothing has run against Amazon S3. A default cluster on SeaweedFS appended, compacted and
restarted with empty stores. Its first three one-row appends took 1.5, 0.8 and 0.4 s, cold and on an
overloaded machine; steady latency on S3 is unmeasured.
