# KB19

Status: fixed.

**Found by** a model's measurements under overload, in which a GET took 4.7 s.

**How it showed.** An answer that was overdue or large had to be recorded again, and that could take a whole second timeout.

**Cause.** The second record was given a new deadline, so that a slow download would not use up the gateway's time.

**Fix.** Only the time that the client took is given back. That was in place already, and was checked here. An answer whose second record then fails gets 503 at the request's own deadline.

**Cost.** A read that was recorded late in its time can get 503, where it got an answer that did not count as delivered.

**Test.** `TestOverdueAnswerGetsNoSecondTimeout` and `TestOnlyASlowDownloadExtendsAnAnswersDeadline` in `internal/server/httpapi`.
