# mcp-ignores-key-header

Status: fixed.

**Found by** the independent test of the tools, by a model.

**How it showed.** The same `tools/call`, posted twice to `/mcp` with one `Idempotency-Key`, was applied twice.

**Cause.** Only the tool's argument was read.

**Fix.** The header is the key of a commit that has none of its own. In a batch of several commits such a commit is refused. Numbering the key would have worked too, but the numbered keys could meet a client's own.

**Siblings.** The other routes that commit for an agent read the header already. For the operators' routes see [nginx-repeats-operator-writes](nginx-repeats-operator-writes.md).

**Cost.** A client that sends one fixed `Idempotency-Key` with every post now gets `key_reused`, as it would over HTTP.

**Test.** `TestMCPHonoursTheKeyInTheHeader` in `internal/server/httpapi`.
