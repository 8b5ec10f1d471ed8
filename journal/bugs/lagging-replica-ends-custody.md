# A lagging replica ends custody

Status: fixed.

**Found by** the second independent test of the fixes to rebuilds, by a model.

**How it showed.** A partition was on A, B and C. B was up, but far behind in the log on a slow link. C lost its disk, and A was killed while C fetched old versions. A was replaced, returned, and erased the last copies. In three runs, 18, 18 and 36 of 600 old versions were gone for good.

**Cause.** A replica reports that it is whole if it has all that it knows of, and B knew of none of those commits. Placement took one such report as proof that A's bodies had been passed on, though the other replicas had shelved them.

**First fix.** A move leaves a custodian if any of the partition's next replicas has shelved blobs. On real processes, five of six runs lost versions without it, and none of four with it. One more run without it and two with it could not set the scene, because C did not get its partitions back within 40 s.

**What remained.** A move that ends before its newcomer has the old versions still rests on B's word, if nobody reports shelved blobs at that moment. That needs C to have restarted or gone down again, and the newcomer not to have asked for them yet. It has been shown only in placement's test.

**Fix.** Every move leaves a custodian. It is released only when all replicas have reported themselves whole in the map that ended the move, or a later one, and a replica says so only once it has applied the log that far. See [the horizon](../horizon.md).

**Tried, and not kept.** `nextCustodian` ignored a replica whose report has `Lags`. That takes three lines and no new field. A case in placement's test then kept its custodian, and that package's other tests and 32 seeds passed.
There was no time to try it on real processes. It would miss a replica that does not know that it lags. And from reading the code, with both a custodian and a replica down the newcomer goes on waiting for old versions that its source has trimmed.

**Tests.** `TestCustodyEndsOnlyOnceEveryReplicaIsWholeAfterTheMove` in `internal/core/placement`, and `TestAReplicaBehindInTheLogDoesNotVouchForANodeThatHasLeft` in `internal/replica`.
