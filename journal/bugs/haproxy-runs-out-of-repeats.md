# haproxy-runs-out-of-repeats

Status: fixed.

**Found by** repeated runs of `TestNodesAreKilledBehindAProxy`. In one of 36, a small keyless PUT behind HAProxy got no answer as a node was killed.

**How it showed.** With 64 writers and HAProxy's log on, 5 requests failed in 90 kills. Three got 503, and two had their connections closed.

**Cause.** The log had three repeats for each of those 503s, and the attempts that it showed had all gone to the dying node. HAProxy leaves a node out only once a new connection fails, and until then it uses those that it has kept.
The closed connections left nothing in the log. Presumably they are the same, since HAProxy closes a connection that was used before in place of an error.

**Fix.** The shipped file repeats up to ten times. The same load then had no failure in 150 kills.

**Cost.** A request that no node can take is tried eleven times, at once, before its 503.

**Test.** `TestNodesAreKilledBehindAProxy` in `internal/verify/faulttest`, which shows it only by chance.
