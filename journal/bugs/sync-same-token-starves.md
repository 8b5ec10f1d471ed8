# sync-same-token-starves

Status: open.

**Found by** the independent test of the fixes to sync, by a model. The fix of [sync-late-copy-is-merged-again](sync-late-copy-is-merged-again.md) caused it.

**How it showed.** Over a round trip of 80 ms, two directories with one holder's token each edited their own section of a shard and ran `sync --once`, in a loop. An agent appended every 20 or 100 ms.
In 5 of 5 rounds, one directory got "it keeps changing" and exit code 1, after 6.8 s. Its change went through once the other paused, and nothing was lost. With two holders' tokens no pass failed.

**Cause.** `onlyOthersSince` takes any later version by the same session for a first copy of the request, so the node does not merge. All of a holder's directories have one session, as do all directories on a cluster without tokens.
After the 412, sync reads the history and merges by itself. That is slower than the other's pass, so it loses each race.

**Tried.** Nothing, since it was found just before the release. Content cannot identify a first copy, which may itself have been merged. A fix is to store an identifier of the request or the directory with each version.
The earlier fix stays, because the bug that it ended undid an agent's change.

**What you can do.** Give each directory a token with a holder of its own, or sync again when the other pauses.

**Test.** `TestABusierDirectoryKeepsNoChangeOut` in `internal/cli/mirror`, whose case with one holder is expected to fail.
