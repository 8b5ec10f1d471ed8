# tls-blank-lines-hold-batch

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A TLS client that sent only CRLF held up a bystander's GET for as long as it went on: 6 s, 4 times of 4.

**Cause.** Blank lines were skipped on the batch's goroutine, and under TLS without a bound.

**Fix.** After 16 KiB of them in one go, the connection ends. The script's bystander now waits 0.05 s.

**Siblings.** The look behind a request takes a kilobyte at most.

**Cost.** None.

**Test.** `TestStreamOfBlankLinesUnderTLSEndsItsConnection` in `internal/server/httpapi`.
