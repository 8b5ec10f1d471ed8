# append-ignores-given-charset

Status: fixed.

**Found by** the independent test of the clients and connectors, by a model.

**How it showed.** A shard held Latin-1 under a type with no charset. An append gave `"content_type": "text/plain; charset=iso-8859-1"`. The shard was then labelled UTF-8, with its old bytes unchanged.

**Cause.** The old content was converted by the shard's own type, and labelled by the one that the write gave.

**Fix.** If the shard's own type names no other charset and its content is not UTF-8, the write's type says how to read it. Content that is UTF-8 stays so, whatever the write says, since every JSON write stores it in that way.
The first version of this missed content that is valid as ASCII: see [append-still-garbles](append-still-garbles.md).

**Siblings.** See [append-garbles-unknown-charset](append-garbles-unknown-charset.md).

**Cost.** None for a write that names no other charset.

**Test.** `TestTextSentAsJSONIsServedWithItsCharset` in `internal/server/httpapi`.
