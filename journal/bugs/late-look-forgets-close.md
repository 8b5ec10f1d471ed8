# late-look-forgets-close

Status: fixed.

**Found by** a failure of `TestEachWatchedAnswerHasOneFate` on a busy machine, which was then traced, by a model.

**How it showed.** An answer that was read and then closed in good order had the fate `Unknown`. With 24 copies of the test on two cores, that came 5 times in 960 runs, and only without epoll.

**Cause.** After the client's end, the node waits briefly for a reset. Without epoll a goroutine reads the end again, and if it first ran after that deadline, the timeout was taken for an error.

**Fix.** The end of that wait is no error on either path.

**Cost.** None.

**Test.** `TestACloseInGoodOrderCountsHoweverLateTheNodeLooks` in `internal/server/http1`.
