# import-exits-0

Status: fixed.

**Found by** the review of the manual against the promises, by a model.

**How it showed.** `import` left a shard that an agent had changed, and exited with 0. A script could not tell that the shards differ from its files.

**Cause.** Leaving a shard was taken for a normal result.

**Fix.** It imports the rest, and exits with 1, as `export` does when it leaves a shard out.

**Cost.** A script that imports over agents' changes must expect that status.

**Test.** `TestImportNamesAndLeavesAnAgentsEdit` in `cmd/readgate`.
