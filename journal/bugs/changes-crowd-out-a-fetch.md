# changes-crowd-out-a-fetch

Status: fixed.

**Found by** the simulation, in a run without faults.

**How it showed.** A session sent several commits at once, and each rejection showed the same shard. It fetched that shard, and its next commit was rejected for a read which the fetch had replaced.

**Cause.** This is inferred from the trace, and the test below repeats it. Each change is a record. With the fetches they came to more than eight while the first fetch awaited its proof. That fetch was merged with a change, and then replaced nothing.

**Fix.** A change takes the place of earlier ones of the same version. I first gave a shard more room while a fetch is unsettled, as listings have, but that breaks the bound of eight records that the session's model test holds.
Changes of many different versions can still fill the room, as fetches can. That is a [needless rejection](../../docs/guarantees.md#needless-rejections).

**Test.** `TestChangesDoNotCrowdOutAFetchThatAwaitsItsProof`.
