# starved-lead-goes-round

Status: fixed.

**Found by** [the independent test of the changes to leaders](../leaders-and-changed-tests.md), by a model, which gave real nodes false figures of stolen time. It was never released.

**How it showed.** With a fifth stolen from each follower and 60% from the leader, the lead moved ten times in a minute. No request failed.

**Cause.** [A starved leader](starved-leader-keeps-the-lead.md) gave way again within five minutes if its starvation had begun apart from the lead. A host that always loses a fifth kept the date of its first spell, so that held in every later term.

**Fix.** That exception is gone. A member that has given way in the last five minutes does not do so for stolen time.

**Test.** `TestStarvationThatComesWithTheLeadDoesNotSendItRound` now has followers that lose a fifth.
