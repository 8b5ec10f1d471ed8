# A lagging replica ends custody

Status: open. The case that was found is fixed, and a narrower one remains.

**Found by** the second independent test of the fixes to rebuilds, by a model.

**How it showed.** A partition was on A, B and C. B was up, but far behind in the log on a slow link. C lost its disk, and A was killed while C fetched old versions. A was replaced, returned, and erased the last copies. In three runs, 18, 18 and 36 of 600 old versions were gone for good.

**Cause.** A replica reports that it is whole if it has all that it knows of, and B knew of none of those commits. Placement took one such report as proof that A's bodies had been passed on, though the other replicas had shelved them.

**Fix.** A move leaves a custodian if any of the partition's next replicas has shelved blobs. On real processes, five of six runs lost versions without it, and none of four with it. One more run without it and two with it could not set the scene, because C did not get its partitions back within 40 s.

**What remains.** A move that ends before its newcomer has the old versions still rests on B's word, if nobody reports shelved blobs at that moment. That needs C to have restarted or gone down again, and the newcomer not to have asked for them yet. It has been shown only in placement's test.
The cause would go if a replica that lags did not count as whole. That was not tried, since every rule for moves uses such reports, and there was no time to test them again.

**Tried, and not kept.** `nextCustodian` ignored a replica whose report has `Lags`. That takes three lines and no new field. A case in placement's test then kept its custodian, and that package's other tests and 32 seeds passed.
There was no time to try it on real processes. It would miss a replica that does not know that it lags. And from reading the code, with both a custodian and a replica down the newcomer goes on waiting for old versions that its source has trimmed.

**Cost.** A node that is down becomes a custodian more often, also when the shelved versions had only been trimmed by their sources. The status then names it until it returns or is removed, or nothing is shelved.

**Test.** `TestALaggingReplicaDoesNotEndCustody` in `internal/core/placement` failed before. Its last check marks what remains.
