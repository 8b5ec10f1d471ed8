# lost-answer-without-rtt

Status: fixed.

**Found by** a model that read what Linux puts in `TCP_INFO`, and then lost one SYN-ACK and one answer in a network namespace.

**How it showed.** An agent received no byte of its fetch, and its overwrite got 200 in 3 runs of 3, one of them 30 s later.

**Cause.** Linux gives the shortest round trip as 2^32−1 µs until it has a sample. It has none after a repeated SYN-ACK or a SYN cookie, if the client sends no timestamps.
The node added those 71 minutes to the time of its next look at the answer. The simulated kernel always has a sample.

**Fix.** No sample is read as 0, in the one place that asks the kernel. On a far link such an answer may be taken back too early, which costs a rejection.

**Test.** `TestASocketWithNoSampleHasNoRoundTrip` in `internal/net/socket/kernel`.
