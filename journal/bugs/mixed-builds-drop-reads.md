# mixed-builds-drop-reads

Status: fixed.

**Found by** the independent test of the operator's tools, by a model, before the change that caused it was released.

**How it showed.** A new node joined a cluster of `6f358d0` and became ready, and every read on it got 503.

**Cause.** Reads had a new encoding between nodes, and the wire version was still 5.

**Fix.** The wire version is 6, so such nodes do not connect.

**Cost.** All nodes stop to upgrade.

**Test.** The transport's tests show that nodes of different versions do not connect. No test can see that an encoding has changed without its version; the tester's script, with both builds, showed it.
