# late-answer-uncounted

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** A parallel commit retired the read of a slow download, or let it be replaced. The agent's latest read then counted for nothing, and a stale plan passed, 3 times of 3 in each scope.

**Cause.** The event for a late answer only moved the position from which the read helped.

**Fix.** That event is a true second record. It carries the version, undoes any decision on the read, and brings the read back if anything but a reset has ended it. If it cannot be logged the answer is withheld: a 503, or a broken connection if part has left. The script now shows 0 of 6.

**Siblings.** A replica that skips retired reads now takes this event for a read. Events of format 5 lack the version, and keep their old meaning.

**Cost.** About 10 bytes in that event. An answer that has waited needs a majority once more.

**Test.** `TestLateAnswerCountsWhateverEndedItsFirstRecord` in `internal/node`; `TestDownloadThatCannotBeRecordedAgainIsBrokenOff` in `internal/server/httpapi`.
