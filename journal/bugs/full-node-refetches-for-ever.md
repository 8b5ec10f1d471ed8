# full-node-refetches-for-ever

Status: fixed.

**Found by** the independent test of replicas, by a model.

**How it showed.** With one of three nodes nearly full, an idle cluster that held 20 MB sent 1 to 2 GB in 10 s.

**Cause.** The node fetched each body that it lacked, refused to store it, and began again 25 ms later.

**Fix.** It fetches nothing while its disk is low. A body whose fetch fails for any other reason is put off, by a pause that doubles from 0.1 to 2 s.

**Cost.** A body may come up to 2 s later after a failed fetch.

**Test.** `TestANearlyFullNodeFetchesNothingUntilItHasRoom` in `internal/node`. In the report's script the peers sent 0 MB.
