# rest-passes-at-healed-node

Status: fixed.

**Found by** the independent test of the register on real processes, by a model. Release 9 has it too.

**How it showed.** One of three nodes was cut off. A chunked PUT broke off at the leader, and its library sent the rest of the stream to that node. When the cut healed a second later, the rest got 200 and became the shard, 40 times of 40.

**Cause.** A streamed body asks the other nodes about broken uploads once, before its commit begins. A node that reached nobody took that for "none". The commit then waited for the leader, and asked nothing more.

**Fix.** That question is repeated until most members have answered, or the leader has said that no node has the upload's flag. If the request's time ends first, it gets 503, as its commit would have.
It needs the register, and so `finalize`. The same holds for the questions of S3 tools. The commit could have claimed the flag instead, as a short body's does. But it would have needed the request's head again, and each slow upload would have been sent back for its own flag.

**Test.** `TestARestThatWaitsAtANodeThatIsCutOffIsRefused`. The tester's script now has 0 of 40.
