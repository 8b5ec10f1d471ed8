# advice-saves-nothing

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** For six ordinary kinds of contention the advised command left the waste at 71 to 79%, though its "likely gain" was all of it.

**Cause.** Each PUT was tried against its own base, and never against the text that it lost to. The gain was the shard's whole waste.

**Fix.** Each sample is [replayed](../tested-advice.md) against its winners' text, under whole declarations. One is advised only if it saves half of them, and the gain is scaled by that count. Otherwise the report says that no safe declaration would save them.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`. `TestTheGainIsWhatTheReplaySaved` is beside it.
