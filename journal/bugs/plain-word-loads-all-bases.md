# plain-word-loads-all-bases

Status: fixed.

**Found by** the independent test of floods, by a model.

**How it showed.** One MCP commit of 22 KB replaced 480 logs of 4 MB with the word `archived`, and took 2 GB.

**Cause.** That word could be base64, which is refused over a shard that is no text. So each write needed its base. The only limit was on what a commit keeps of its bases, and a Put keeps nothing.

**Fix.** Such bases are loaded two at a time. The write notes whether its base is text, and lets go of it, unless it is small enough to be worth a delta.
Past 256 MiB in all the commit gets 413, which names `"encoding": "literal"`. Without that limit, loading 4 GB would end in a 503 at each retry.
The shard's type cannot stand in for its bytes, since a type may be wrong.

**Cost.** A commit like the one above was accepted, if the node survived. It must now say `literal`, or be split.

**Test.** `TestBasesAreNotKeptToTellWhetherTheyAreText` in `internal/gateway`, whose commit held 156 MiB before.
