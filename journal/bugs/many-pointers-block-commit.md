# many-pointers-block-commit

Status: fixed.

**Found by** an independent test on real processes, by a model.

**How it showed.** A session read 120 pointers of a JSON shard of 900 KB. Its edit got 503 after 6.4 s, on a busy machine. With 160 pointers it got `unread_target`, though nothing had moved.

**Cause.** Each pointer validated and walked the whole shard, and an edit asks each question four times. The budget for questions counted one of those, and ran out at 128 pointers for each MiB.

**Fix.** One walk finds all the pointers that a commit will ask for, and the text keeps their places.

**Test.** `TestASessionMayEditAfterManyPointersIntoOneShard` in `internal/server/httpapi`, and `TestOneWalkFindsEveryExpectedValue` in `internal/gateway/part`.
