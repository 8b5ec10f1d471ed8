# old-receipt-covers-new-change

Status: fixed.

**Found by** the independent test of the last fixes to refusals and receipts, by a model.

**How it showed.** A rejection showed one change, and a page of the feed repeated it. A second rejection, which showed two changes, got the same receipt. An agent that had seen only the first then overwrote the second shard. No release had it.

**Cause.** Since the fix of [seed-156996](seed-156996.md) that shard had two reads which an echo would confirm. `View.Offers` counted reads, and took those for two shards.

**Fix.** It counts subjects.

**Cost.** None.

**Test.** `fay` in the gateway's script `receipts-of-one-turn.txt`.
