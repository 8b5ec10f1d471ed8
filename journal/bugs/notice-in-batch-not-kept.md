# notice-in-batch-not-kept

Status: fixed.

**Found by** the independent test of the fixes of [token-loses-cancellation](token-loses-cancellation.md) and [mcp-refusal-kills-python-agent](mcp-refusal-kills-python-agent.md), by a model.

**How it showed.** In an outage, a cancellation with a token was still dropped if it shared a batch with a request, or if its `reason` took it over 2 KiB. A stale write was then accepted, 3 times of 3. No SDK was seen to send either.

**Cause.** A node kept a post only if it was short and had nothing but notices.

**Fix.** It keeps the notices of any post that it has read, with only their IDs. That is up to 2 KiB of each post, or about 30 notices.

**Siblings.** A busy node still refuses such a post with 429, and drops its notices. The docs promise only a short notice by itself there.

**Cost.** The post is parsed once more.

**Test.** Two more cases of `TestANoticeOutlastsAnOutageThatHidesItsToken` in `internal/server/httpapi`, which failed before.
