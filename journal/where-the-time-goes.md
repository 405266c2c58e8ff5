# Where the time goes

## The question

A 32-core run says how many CPU seconds each role takes. Its processes share cores, a disk and a loopback device, so it cannot say which machine is last, or what the network costs.
The largest single machine that could be watched has 32 GiB of disk, and a real hour needs 80. So the main job runs on separate machines, to answer:

1. In each phase, how far is the cluster from its hardware's limit, and do its machines compute, send, or wait?
2. At which rates of queries and of events does it break, and what runs out first?
