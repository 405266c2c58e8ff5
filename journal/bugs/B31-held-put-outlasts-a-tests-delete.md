# B31: `S3RepliesTest` once listed an object that it had deleted

**Found by** a run of CI beside other load.

**Cause, as inferred.** That case ran first and took 14 s. SeaweedFS [holds writes until 15 s after its start](../storage-trouble.md#retries), so the put had been tried four times. A held try was stored after the delete.
The product expects that of storage, and sweeps such orphans. The test did not.

**Fix.** The class writes another key before its first case. No assertion changed.
