# N43: a copy under the mount takes an upload that is then acknowledged (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** A copy of the storage, made while nodes ran, lies under the mount point. While the share is away, a push uploads into it and gets 503. Once it is back, the same `seq` gets 200, and the commit names a file that only the copy has.

**Cause.** The copy has the nodes' folders under `.uploads/`, so `Foothold`, of L1's fix, takes it for the storage.

No fix has been tried, and there is no test yet.
