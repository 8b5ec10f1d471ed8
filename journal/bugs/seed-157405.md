# seed-157405

Status: fixed.

**Found by** a fresh seed of the simulation.

**How it showed.** A run with a long outage used up its 12 million wake-ups. Its stacks had 518 kept heads of refused requests.

**Cause.** A node that has not reached its cluster keeps such heads until it can name their sessions. Each looked for the naming every 5 ms, which for that many is up to 100,000 wake-ups a second.

**Fix.** One request polls, and the others queue behind it. Any change redraws the seed, so we could not show that this alone would have let that run end.

**Test.** `TestOneRequestLooksForTheNamingOnBehalfOfAll`.
