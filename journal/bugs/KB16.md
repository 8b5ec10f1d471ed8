# KB16

Status: open.

**Found by** the project's own docs, which stated it as a limit.

**How it showed.** A GET that got 200 may permit no write, or replace no read, if its node dies or its word is late. A rejection may name a version that the session never saw. An agent that reads again gets through.

**Cause.** The answer and the word of it are two steps, and a node can die between them.

**Fix.** None. The fixes of [kb10-node-dies-answering](kb10-node-dies-answering.md) and [frozen-disk-hangs-process](frozen-disk-hangs-process.md) widened it on purpose: word now follows the answer, and is only in memory until it is logged.

**What is left.** A node that died just before its last write and one that died just after leave the others the same record. The first must permit nothing, so the second cannot either.

**Test.** `TestFetchThatWasAnsweredAllowsAWriteAfterAllAreKilledAtOnce` in `internal/node`.
