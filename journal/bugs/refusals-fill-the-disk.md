# refusals-fill-the-disk

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** While all commits were [refused for lack of disk](tombstones-fill-the-disk.md), agents' retries grew the log until the disks were full. `cluster status` said "Serving". Resets got 503. An operator's `revert` blamed a timeout.

**Cause.** A refused commit asked for barriers, each a round of the log: one if its body came after its head, one before its roll call, and one to be judged further after its 503. No reason of a node's health stood for the refusals. A blob that full disks refused was sent again until its request timed out.

**Fix.** The refusal comes before the roll call, and such a commit is not judged further. Its first copy is still kept, and the other nodes are told. The barriers that come before a body share one round every 500 ms. A first attempt left those out, and with Python's client the log grew as fast as before.
Nodes give the reason `out_of_room`, and the status begins with it.
Resets go on, as reads do. A blob that has no majority without nodes which have refused it fails after 2 s, with a 503 that names them.

**Cost.** Resets use a little disk meanwhile, and any commit may take 500 ms longer. A large write no longer waits out a disk that is nearly full for between 2 and 4 s.

**Test.** `TestAClusterThatIsOutOfRoomSaysSoAndWritesNothingForRefusals`.
