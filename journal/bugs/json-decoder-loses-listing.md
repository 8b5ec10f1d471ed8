# json-decoder-loses-listing

Status: fixed.

**Found by** an independent test of the fixes in progress, by a model.

**How it showed.** A Go agent decoded a listing of over 64 KiB with `json.NewDecoder` and closed the body. The listing replaced nothing, and 17 of its 20 commits were rejected needlessly.

**Cause.** The node holds back a large answer's last byte while it records the read again. That was the newline, so the client was done and had hung up.

**Fix.** It holds back the last byte that is no white space, and up to 4 KiB of white space after it. That holds for shards and MCP's answers too. The script now shows 0 of 20.

**Cost.** None.

**Test.** `TestDecoderIsNotDoneWithALargeAnswerUntilThatCounts` in `internal/server/httpapi`.
