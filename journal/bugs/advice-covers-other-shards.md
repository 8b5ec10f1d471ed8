# advice-covers-other-shards

Status: fixed.

**Found by** the independent test of the dashboard, by a model.

**How it showed.** The advice for `budget` also declared `budget-serial.json`, and did not say so.

**Cause.** The flags take prefixes, and the advice gave a shard's name.

**Fix.** The node lists the names that begin so, and the command names each whose declaration it would change. With over 20, or if they cannot be listed, that shard gets no command.

**Tried, or not built.** A spelling for one exact name would be a new feature, and a change of the settings' format.

**Siblings.** A shard with a comma in its name got no declaration, though these flags allow one.

**Test.** `TestACommandNamesEveryShardThatItCovers` in `internal/server/waste`, and `TestObservedNamesTheOtherShardsThatItsCommandDeclares` in `cmd/readgate`.
