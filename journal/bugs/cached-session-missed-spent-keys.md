# A gateway's copy of a session missed keys that were spent for its whole partition

Status: fixed.

A restore spends keys, and a retirement ends the names of an epoch, each with one event for a partition. The leader did not count that as a change of any session. So a gateway that had the session
went on taking such a key for new, and the commit was accepted. Clients could hardly reach this, since a restore serves no agent and a retired epoch has no token that is honoured.

`TestASnapshotHasEverySpentKey` spends keys on a live node, and found it once small clusters had [the cache](../hot-record.md) too. The leader now treats the event like a prune, so each entry of that partition shows a gap.
