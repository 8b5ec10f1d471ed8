# refusal-rejects-other-sessions

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** Sessions were named by the operator's header, and a fleet shared a token. One agent's commit with the key `step-1` got 503. Ten other sessions' commits with that key were then rejected. The fix of [retry-forgets-first-copy](retry-forgets-first-copy.md) had caused it.

**Cause.** The hash of the sender left out the operator's header and cookie and the connection, and a match did not use the entry up.

**Fix.** The hash has the token and the session's name as the cluster's naming finds them, and the first match spends the entry. The script now shows 0 of 10.

**Cost.** A node that has just started does not know the naming. What it refuses then can still cost one other session one rejection, in place of the true retry.

**Test.** `TestRefusalOfOneSessionsKeyRejectsNoOtherSession` in `internal/server/httpapi`.
