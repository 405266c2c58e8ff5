# N51: a prepared `IN` list of 25,000 ids is refused (open)

**Found by** an independent tester, which was a model, on real processes.

**How it shows.** Over JDBC it gets `TOO_LARGE`. It worked in 0.2.0.

**Cause.** C9's fix bounds a request at 4 MiB, and the driver echoes about 150 bytes of signature for each parameter.

No fix has been tried, and there is no test yet.
