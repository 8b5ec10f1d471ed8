# refused-session-commits-after-lift

Status: fixed.

**Found by** the independent test of the operators' tools, by a model.

**How it showed.** A session got 410 in a restored cluster's quarantine. After the lift it sent the same stale commit again, and got 200, though the command's help says that such a session stays refused.

**Cause.** In quarantine a session that replicas do not know counts as pruned, and is stored as such at its first event. A refusal logs no event, so after the lift the session was new.

**Fix.** Before the quarantine refuses a commit, the gateway logs a receipt for no read. That changes nothing but that the session is stored. Lifting the quarantine raises the rules' version,
so a refusal that is placed under the old version has had its event applied in quarantine.

**Cost.** Such a 410 takes two rounds. A commit that is being judged at the very moment of the lift may get 410 and leave no trace, like one that came just after it.

**What it cannot reach.** By its source, `6f358d0` logs nothing for such a refusal. So after an upgrade in quarantine, a session that only that build refused is the same on disk as one that never came.
The second must commit after the lift, so the first can. It is like an agent that has been silent since the restore, and the lift is the operator's word that none is left.

**Test.** `TestASessionThatTheQuarantineRefusedStaysRefused` in `internal/cli/transfer`.
