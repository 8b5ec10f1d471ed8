# changed-settings-store-a-mark

Status: fixed.

**Found by** the independent reading of the code, by a model.

**How it showed.** An agent held a list with a mark while the operator changed its kind, or the settings twice. The mark was stored, and its task was never open again.

**Cause.** Only the last former declaration was kept, it was compared by its marks alone, and a mark was recognized by parsing the list under it.

**Fix.** The settings keep all former deals, up to twice the size of one flag. A former mark is recognized by its form alone, unless the stored text has it. Only a kind with entries is dealt. The leader works this out, in a field that version 9 has.

**Siblings.** A 304 could leave an agent its marks after a deal had ended. A log under a dealt prefix never got one.

**Cost.** A shard that has been dealt gets no 304 and no diff for as long as that deal is remembered.

**Test.** `TestNoMarkIsStoredAfterAChangeOfKindOrSeveralChanges` in `internal/node`.
