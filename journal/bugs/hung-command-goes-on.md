# hung-command-goes-on

Status: fixed.

**Found by** the independent test of [the dating of operators' requests](../late-operators.md), by a model. Release 9 has it too.

**How it showed.** A command hung at a paused node, and was run again at another. Agents went on, and the node resumed. Each of the first three was seen 3 times of 3:

| script | what the first command did |
|---|---|
| held-purge-looks-again | Its write had waited, and got 412. It looked again, and purged the clean text for good. |
| hung-purge-erases-second-shard | It was refused for its first shard, and purged the second's clean text. |
| hung-trash-purge-erases-later | Its listing had waited. It removed an entry that had come since. |
| their siblings | `revert --session` undid the session's later work. `import --force` overwrote a later write. |

**Cause.** Each request was dated, and the command was not. Its next request was new and prompt, whichever one had hung.

**Fix.** The answer to a request that was held up has its date, in `Held-Since`. The commands' one client sends that with every later request, which then counts as held up since that date. The routes that take lists of shards now compare those with it too.

**What lost.** Ending a command at its first late answer would end a restore, a sync or a backup at every election. Dating every command by its start would refuse any that meets a busy shard.

**Cost.** `import --force`, `revert --session` and `trash purge` fail if they meet an election and then a shard that has been written since. They can be run again.

**Test.** `TestACommandThatHasHungOnceChangesNothingThatCameLater` in `cmd/readgate`.
