# starting-node-says-did-nothing

Status: fixed.

**Found by** the independent test of the fixes of [token-loses-cancellation](token-loses-cancellation.md) and [mcp-refusal-kills-python-agent](mcp-refusal-kills-python-agent.md), by a model.

**How it showed.** nginx repeated an applied keyless MCP commit at a node that had just started. The model was told that the node "did nothing", 4 times of 19.

**Cause.** The sentence was true of that node, and not of the request. Its code, `unavailable`, was right.

**Fix.** The sentence no longer says so.

**Siblings.** [A batch whose time has run out](batch-repeat-told-not-made.md) said the same.

**Cost.** None.

**Test.** A step of `TestANoticeOutlastsTheStartOfItsNode` in `internal/server/httpapi`, which failed before.
