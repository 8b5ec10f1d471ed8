# retold-upload-never-ends

Status: fixed.

**Found by** the independent test of the register on real processes, by a model. It was never released.

**How it showed.** Agents streamed chunked PUTs while a member of six nodes restarted, and all got 200. After the other members had restarted too, each agent's next short PUT got 400 as the rest of a stream. Release 9 refused none.

**Cause.** At a restart, every node tells all the others of the uploads that it has heard of, also of those that are going well. But an upload's own node tells only the members and two standbys of its end.
So the other nodes kept it as pending for ten minutes. Once those that knew better had restarted, it looked broken.

**Fix.** A node that has retold an upload tells all of its end too. To retell only a lost witness's uploads would not do: a new member must hear of all, and a witness may only seem to be lost.

**Test.** `TestTheEndOfAnUploadFollowsItsRetelling`.
