# pipelined-during-late-record

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A PUT that was pipelined while the fetch ahead of it was being recorded again gained from that fetch, 5 times of 5.

**Cause.** The look behind a request came before that round of Raft.

**Fix.** That of [pipelined-during-download](pipelined-during-download.md). The script now gets 409, 5 times of 5.

**Cost.** None.

**Test.** `TestCommitPipelinedWhileAReadIsRecordedAgainIsDatedByThatRead` in `internal/server/httpapi`.
