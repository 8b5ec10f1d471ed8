# sync-trash-grows

Status: fixed.

**Found by** the independent test of daily use, by a model.

**How it showed.** The directory's trash grew by 17 MB in 20 s, for one log of 344 kB.

**Cause.** Every replaced text was kept for seven days, and a busy shard replaces its file twenty times a second.

**Fix.** Of the texts that came from the cluster and were never edited, a running sync keeps ten for each file, and then one every ten minutes. A text with a person's edit, a deleted one, and one that a program has open are always kept.

**Siblings.** Dropping only texts that the next one includes was weighed. It would not bound a large shard with a counter in it.

**Test.** `TestTheTrashOfABusyShardIsThinned`, in `internal/cli/mirror`.
