# garbled-seeds-stop-start

Status: fixed.

**Found by** a model's reading of the code.

**How it showed.** With a garbled line in the `seeds` file, every start failed with a complaint about `--seeds`, which the operator had not given. A file that could not be read stopped it too.

**Cause.** The file's lines were added to the flag's, and checked with them.

**Fix.** The node keeps the lines that are whole addresses, logs the file's name and the remedy, and starts. It writes the file anew once it knows its cluster. It needs the file only if it has lost its data too.

**Siblings.** The saved copy of the tokens is already ignored if it is damaged. The other files of a home are the operator's, and cannot be made anew.

**Cost.** None.

**Test.** `TestADamagedFileOfSeedsStopsNoStart` in `cmd/readgate`, which failed before.
