# mcp-stores-what-read-adds

Status: fixed.

**Found by** a trial of real clients, by a model.

**How it showed.** A `write` of what `read` had returned stored its first line, or the letters of its base64.

**Cause.** `write` took any text, and had no way to take bytes.

**Fix.** `write` takes `encoding`. Without it, a heading is refused, and so is base64 over a shard that is not text. See [the entry](../meaning.md#the-cases-that-no-header-decides).

**Cost.** Text that starts like base64 has its shard's content loaded.

**Tests.** `TestAHeadingThatIsWrittenBackIsNotStored` and `TestBase64ThatIsWrittenBackIsNotStoredAsLetters` in `internal/server/httpapi`.
