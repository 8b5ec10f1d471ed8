# delay-adds-load

Status: fixed.

**Found by** pausing the members of twelve nodes whose links were limited, under the workload `fleet`.

**How it showed.** Once requests were slow, the nodes sent each other ten times the views that they needed, and no request met its deadline. That lasted for as long as agents kept coming.

**Cause.** Admission held work back only for full cores. A slow question was put to every replica. A commit whose body had come in parts fetched its session after 250 ms. Handshakes were computed for clients that had gone.

**Fix.** [The journal](../coming-back.md) has each.

**Tests.** `TestAFleetComesBackAfterMostHaveGivenUp`, `TestWhereAllLinksAreFullAQuestionIsPutOnce`, `TestASlowCommitFetchesNoViewForAnUploadThatWasQuick` and `TestAClientThatHasGoneIsNotGreeted`.
