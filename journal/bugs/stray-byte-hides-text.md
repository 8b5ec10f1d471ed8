# stray-byte-hides-text

Status: fixed.

**Found by** a model that checked a release from outside.

**How it showed.** A shard held `caf\xe9 opens at 9`. MCP's `read` showed its model none of those words, and a `write` of the shard was then accepted.

**Cause.** The report said that the result had only a blob, which clients drop. We could not reproduce that: the result was one block of text. But that text was base64, which is as little use to a model.

**Fix.** `read`, `read_many` and a take also give `text`: the content with U+FFFD for what cannot be read. They do so for all that a search takes for text.

**What lost.** To show only that text would make a program that writes back what it read change the stray bytes, unawares. To let the read permit no write would leave an agent that has only MCP no way to mend the shard.

**Cost.** Such a shard is shown twice.

**Tests.** `TestTextWithAStrayByteIsLegible` in `internal/server/httpapi`.
