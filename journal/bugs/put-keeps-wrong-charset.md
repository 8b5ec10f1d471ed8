# put-keeps-wrong-charset

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** `readgate put` wrote a UTF-8 file over a shard in Windows-1252, and the label stayed. MCP showed agents garbled text, and the next append stored it. A UTF-16 file as a new shard was served as UTF-8.

**Cause.** [The fix for `import`](reimport-keeps-wrong-charset.md) missed `put`.

**Fix.** An operator's write without a type keeps the shard's own, but for a charset that its bytes contradict. The gateway decides that against the version which the write follows.

**What lost.** The route could look the type up first, as `import` does. But a proxy's repeat might then find another type, and be refused as another request. A look-up by the command would fail on a shard whose body is lost.

**Siblings.** `revert` and `restore` give the type that the content had. An agent's PUT is its own statement, and is left.

**Cost.** None.

**Test.** `TestPutGivesAShardNoCharsetThatItsFileContradicts` in `cmd/readgate`, which failed before.
