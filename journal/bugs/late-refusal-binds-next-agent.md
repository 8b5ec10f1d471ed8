# late-refusal-binds-next-agent

Status: open.

**Found by** the independent test of parallel calls and connectors, by a model.

**How it showed.** A PUT was still uploading when its session was reset, and then got `unread_target`. The shard was deleted, and the next agent, which had read nothing, got `stale_read`.

**Cause.** The refusal is a read, and by rule 7 a reset ends no read that was made after it arrived.

**Attempts.** Dropping the read if its commit surely arrived before the reset was considered, and not built. It would weaken rule 7. A session's state also does not say whether the reset kept reads, and after such a one the same agent gets the refusal, and may rely on it.

**What is left.** Two histories have the same requests at the same times. In one the refusal goes to an agent that has been stopped, and the next commit should pass.
In the other the launcher has cleared the memory of an agent that runs on, which then gets the refusal and plans on it. That commit must be rejected.

**Cost.** One rejection. An agent that reads again gets through.

**Test.** `TestAnEarlierAgentsRefusalDoesNotBindTheNext`, marked.
