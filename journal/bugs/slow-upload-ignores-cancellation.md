# slow-upload-ignores-cancellation

Status: fixed.

**Found by** the independent test of recorded histories, by a model.

**How it showed.** An MCP read was cancelled while a commit was being uploaded, and still excused that commit, 6 times of 6.

**Cause.** The gateway used the reads that it had held since the upload began. A cancellation changes the past.

**Fix.** If the session has had a cancellation since, the held reads are not used, and the commit is rejected as `unread_target`. The script now shows 0 of 6.

**Siblings.** A delivery that was taken back during such an upload was not seen. From version 9 on [a take-back leaves a notice](../undoing.md#after-a-hand-off) too.

**Cost.** Any cancellation does that, if the replicas have also forgotten the arrival.

**Test.** `TestUploadDoesNotRestOnAFetchThatIsCancelledMeanwhile` in `internal/node`.
