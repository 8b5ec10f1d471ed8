# take-narrows-earlier-refusal

Status: fixed.

**Found by** the independent test of the fixes to refusals and names, by a model.

**How it showed.** An add to `doing/a` got a 422 for its content, and a take then got `name_in_use` for it. Another agent mended the shard, and a note that it was broken was accepted.

**Cause.** Any refusal ended the earlier refusals' reads of its shard, though a take tests only that the name exists.

**Fix.** An answer to a take ends only [what takes from its folder have named](polling-taker-rejected-for-ever.md). An accepted take also leaves a refused create's read of a shard that an earlier take named.

**Cost.** That agent must fetch or write the shard once it has changed, as it would without the take.

**Test.** The script `rule01-refused-takes.txt`.
