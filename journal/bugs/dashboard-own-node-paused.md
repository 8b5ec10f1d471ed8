# dashboard-own-node-paused

Status: fixed.

**Found by** an independent test in a real browser, by a model.

**How it showed.** With the node that serves the page paused, the page said `Healthy` for 6 s. When the node resumed it often blamed the sound ones, and the plots kept zeros for seconds that they had served.

**Cause.** The page waited 5 s for an answer before it said anything. A node that has just stood still finds its survey out of time and its leader silent. The page asked for each second only once, whoever had answered.

**Fix.** The page says `Out of date` once an answer is 1.5 s late. It shows a new silence, or the lack of a leader, only when the next overview agrees, and says `Checking` until then. When a node answers again, it asks for the whole of the plots once more.

**What failed.** The first version doubted only silent nodes. In 3 of 10 real pauses the page then said `No leader` for a second.

**Cost.** A real fault is named a second or two later.

**Tests.** `TestANodeThatWasPausedNeitherSeemsHealthyNorBlamesOthers` and `TestPlotsKeepASilentNodesPastAndFillItsGap` in `internal/server/dashboard`, in Chromium. They script the overviews, so that no timing decides them. I also paused a real node ten times, for 1.2 to 8 s, with the page open: it never blamed another node.
