# checker-misses-repeated-fetch

Status: fixed.

**Found by** repeated runs of `TestNodesAreKilledBehindAProxy`, which failed now and then with "a rejection has no grounds".

**How it showed.** A GET got 200 just after a node was killed, and its session's next commit was rejected for an older version, which it had never been shown. nginx's log had that very GET as one whose node had closed the connection.

**Cause.** The checker was wrong. The first node recorded the read and died, the shard changed, and the proxy repeated the GET at another node. The first copy is a fetch that failed, and those count (rule 4).
The agent's history shows one fetch that succeeded, and the checker allowed a hidden record only for a fetch that overlapped the commit.

**Fix.** Where a run with faults may have gone through a proxy, a rejection may name a version that was current during any fetch of the session's present memory. No test of an accept changed. The guarantees list the case.

**Cost.** Such a check also passes a node that records one version and serves the next, as a reviewer, a model, pointed out. `readgate check` cannot know of a proxy, so it allows that unless it has `--strict`. The simulation, the direct fault tests and `swarm --cluster --check` do not. The soak calls `readgate check`, so it has the allowance though it has no proxy.

**Not built.** The second node cannot drop the first record. It cannot tell that GET from a new one after an answer that the agent got and used.

**Test.** `TestAFetchThatAProxyRepeatedMayHaveHadAnEarlierRecord` in `internal/verify/check`. The same history is still a violation with no proxy, with no fault, or if the version had gone before the fetch began. The test fails with the fix taken out, and also if the allowance is given with no proxy.

**Since removed.** Nodes now [refuse HTTP proxies](../no-http-proxy.md), and the shipped file is in `mode tcp`. It repeats nothing, so this fix and its test are gone.
