# invalid-task-jams-takes

Status: fixed.

**Found by** the independent test of everyday use, by a model.

**How it showed.** Under `--valid`, one task with a trailing comma gave every take from its folder 422 `wrong_format`. The refusal named a shard that did not exist.

**Cause.** A take's choice repeated only one of a commit's checks, that the new name is free. Each take then made the same choice, and another check refused it.

**Fix.** A take tries the real checks. If they refuse its writes, it remembers that version and chooses again, in observe mode too. If a whole listing has nothing else, its refusal names the first such shard, with the code and the cause of that check.
The leader confirms the folder and all the versions that were passed over. The refusal is a read of the folder and of the named shard, and a stale read outranks it.

**Cost.** Each take pays again for the bad shards that sort before its own. It gives up after 1,000 of them or a second, and names the last. After 16 it draws at random from 512 names, so takes that give up do not all try the same.

**Test.** `TestATakePassesOverInvalidTasks`.
