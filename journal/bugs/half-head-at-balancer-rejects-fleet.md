# half-head-at-balancer-rejects-fleet

Status: open.

**Found by** the second independent test of the fixes to tokens and proxies, by a model.

**How it shows.** Through the shipped HAProxy file, a stranger sent `PUT /` and closed. Six agents whose shards had changed fetched them again, and all their commits were rejected, in each of two runs. Release 9 rejected none.

**Cause.** Since the fix of [half-a-head-is-no-first-copy](half-a-head-is-no-first-copy.md), a head that shows no session may be a first copy of any commit from its address. Without a PROXY header, all agents have the balancer's. To ignore that address would bring the stale accept back.

A session's own broken head does the same to its later commits. The simulation reports that as "a rejection has no grounds" in a run with no faults, as seed 7001609 did at `6a0c62db`.

No node can mend that case. Take a head that breaks off before its key, then a fetch, then a keyed commit. The node gets the same bytes whether the commit is that head's retry, which must be rejected, or a new plan, which a strict run wants accepted.

**Left to try.** Have the shipped file send the PROXY header. A node that lacks `--balancers` would then refuse all requests, so that needs an upgrade step.

**Test.** `TestAStrangerAtTheSameAddressRejectsNothing` in `internal/server/httpapi` marks it.
