# Fetching without threads

**Problem.** A range read through the SDK held two threads, and cost about 470 µs of CPU. On Netty it costs about 230.
