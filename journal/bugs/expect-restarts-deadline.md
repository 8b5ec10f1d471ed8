# expect-restarts-deadline

Status: fixed.

**Found by** the independent test of the core under overload and faults, by a model.

**How it showed.** A PUT with `Expect: 100-continue` waited 3 s for a majority, and then for its body's replicas. It got 503 after 6.8 s.

**Cause.** The deadline began again after the body, less the waits that had been reported to the budget. The wait before the 100 was not reported, and neither was that of a quarantine.

**Fix.** The reports are gone. All time counts but the client's: see [deadline-starts-at-parse](deadline-starts-at-parse.md). No other fix was tried.

**Cost.** An upload that has waited long for its 100 may now get 503, where it got a late 200.

**Test.** `TestOnlyTheClientsOwnTimeDelaysItsAnswer` in `internal/server/httpapi`, with both waits.
