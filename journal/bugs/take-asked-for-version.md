# take-asked-for-version

Status: fixed.

**Found by** an independent review of the code, by a model.

**How it showed.** A take chose a shard that its session had fetched twice, and got `version_needed`. A take has no way to name a version.

**Cause.** The gateway took its delete and its creation for whole writes by a model. Only the other writing tools of MCP ask for versions, but they leave that set on their caller.

**Fix.** A take is never asked. It moves the current content, so it can overwrite no sub-agent's work.

**Test.** The last lines of `internal/gateway/testdata/blind-take.txt`.
