# proxy-replaces-imports-key

Status: fixed.

**Found by** the independent test of these fixes, by a model.

**How it showed.** Behind the shipped HAProxy, a node applied a batch of `import --overwrite` and died. An agent appended to one of its shards. The import sent the batch again, and wiped that out.

**Cause.** The fix for [nginx-repeats-operator-writes](nginx-repeats-operator-writes.md) had the commands send their key as `Proxy-Idempotency-Key`, which both shipped proxies replace for each request.
That covered a proxy's repeat, but not the command's own.

**Fix.** The commands' key has a header of its own, which goes before the proxy's.

**Test.** `TestAnImportThatAProxyRepeatsUndoesNoLaterCommit` in `internal/cli/transfer`, whose proxy now gives each copy another key.
