# damaged-folder-crash-loop

Status: fixed.

**Found by** the independent test of the operator's tools and stores, by a model.

**How it showed.** One bit was flipped in the block of one of a node's six folders, on a real ext4. Every start ended with `rename ...: bad message`.

**Cause.** The node guessed from `stat` whether a name could be moved. Such a folder passes `stat`, but a move must rewrite its entry `..`, which lies in the bad block.

**Fix.** The guess is gone. The node tries to set the names aside, and goes on in `anew/` if the file system reports damage. A folder that cannot be listed is given up along with the noted file.

**What lost.** Renaming the folder within its parent would rest on the kernel not reading that block, and would add a second place for damaged files.

**Cost.** None.

**Test.** `TestAFolderWithADamagedBlockStopsANodeOnceAtMost` in `internal/node`.
