# paused-node-names-session-by-old-rule

Status: open.

**Found by** the independent test of the fixes to replicas and tokens, by a model.

**How it shows.** A node is paused or cut off while `cluster set` changes how sessions are named. It files the first read of an agent that started after the change under the old name, so that agent's stale plan is accepted.

**Cause.** A node names a request's session by its own map, before any barrier. The leader checks the version of the rules for a commit's verdict, but not for a read, or for the name.

**What is left to try.** No fix has been tried. A read's operation could carry the version of the rules that named it. Making `cluster set` wait for every node would not do by itself, since a paused node does not know that its map is old.

**Test.** `TestANodeThatMissedAChangeOfTheNamingDoesNotUseTheOld` in `internal/server/httpapi`, expected to fail.
