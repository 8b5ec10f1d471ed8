# refused-start-blanks-note

Status: fixed.

**Found by** the independent test of hosts and membership, by a model.

**How it showed.** After three nodes were killed, one was started with another's `--dir`, and refused. Two of the three then could not serve, though no host had rebooted. On a single node the same mistake let an older copy serve.

**Cause.** The command opened the note before the node had checked whose directory it was given, and replaced a note that belonged to another path with a blank one.

**Fix.** The node asks for its note only once its directory and its stores have opened, so a refused start never touches it.
A start at another path that is *not* refused, such as a mistyped one, puts the note by under a name of its own. When the first path is used again its note comes back with its evidence, but without its right to resume a member ID.

**An option that lost.** One note for each path, as the report suggested, is unsafe alone. Run at `/a`, copy to `/b`, run on there, and start at `/a` again: that note matches its disk exactly, and the old disk would vote.
One note for all paths would have a copy that is opened for inspection make the original look old.

**Siblings.** A start that is refused for damage used to change the database: see [single-node-manifest](single-node-manifest.md).

**Cost.** A note for each path that was used. In a `--note-dir` that outlives a boot, 1 KiB stays for each boot.

**Tests.** `TestARefusedStartLeavesTheNotesAlone` and `TestANoteSpeaksOnlyForItsOwnNodeAndDirectory` in `cmd/readgate`. The report's script passes, with three nodes and with one.
