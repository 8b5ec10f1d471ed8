# advised-list-shares-ids

Status: fixed.

**Found by** the independent test of the fixes to merges, by a model.

**How it showed.** Agents added `{"id": 4}` with the next id, and `list` was advised. 30 of 40 accepts then shared an id.

**Cause.** A replay knew only ids such as `T4` and `#4`.

**Fix.** A sample is suspect if loser and winner both bring a name that their base lacks: a word, or a number with the word before it. A time is none. More than one such sample in twenty rules the declaration out.

**Tried, or not built.** One suspect sample cannot rule it out, since two lines of a log may agree by chance. A first use of a word by both, in few samples, only delays the advice.

**Test.** `TestOnlyADeclarationThatSafelySavesTheLossesIsAdvised` in `internal/server/waste`.
