# log-begun-again-erases-real-log

Status: fixed.

**Found by** the independent test of the fixes to S3 tools and to hosts, by a model.

**How it showed.** Node 3 of four was cut off just after the founding. The others formed and took 100 commits, and then lost power. Node 0 came back empty, met node 3, and got the vouch that it asked for. Nodes 1 and 2 then dropped their sound logs, and all was lost. No release had it.

**Cause.** The attempt at [vouched-founder-never-forms](vouched-founder-never-forms.md) began a new log at a high index, on node 3's word that the cluster had never formed. Its voters outranked the real ones.

**Fix.** That attempt is undone.

**Cost.** That bug is open again.

**Test.** `TestAVouchForAnEmptiedFounderBesideANodeThatMissedTheFormingErasesNoLog` in `internal/node`, which fails at `cee2b1f2`.
