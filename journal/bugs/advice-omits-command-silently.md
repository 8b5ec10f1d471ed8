# advice-omits-command-silently

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** A contended shard with a comma in its name was left out of the advised command, and no reason was given.

**Cause.** A flag cannot name a shard that has one of the flag's own signs, and the advice dropped such a setting in silence. For `--parts` it tested the shard's name, though the flag gets its folder.

**Fix.** The advice says why it has no command. `--parts` is left out only if the folder itself has such a sign.

**Siblings.** A shard whose name [begins over 20 others](advice-covers-other-shards.md) was left out in silence too.

**Test.** `TestAdviceThatGetsNoCommandSaysWhy` in `internal/server/waste`.
