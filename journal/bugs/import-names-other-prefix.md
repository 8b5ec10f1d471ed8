# import-names-other-prefix

Status: open.

**Found by** a model that tested `import` as a user would.

**How it shows.** A directory with the file `plan` is imported with `--prefix trial`, and then with no prefix. The second import says of `trial/plan` that its file has gone, and that `readgate rm` deletes it. The file is still there. Nothing is deleted, and the status is 0.

**Cause.** `.readgate-versions` names shards, and does not say under which prefix each was imported. So `trial/plan` looks like a file that has left the subfolder `trial`.

**What lost.** To keep quiet when the rest of the name is a file would hide a deleted `docs/README.md` beside any `README.md`. The record needs each entry's prefix, which is a change of its format.

**Tests.** `TestAnImportNamesNoShardThatHasItsFileUnderAnotherPrefix` in `cmd/readgate`.
