# upgraded-listing-rejected-for-ever

Status: fixed.

**Found by** the independent test of the operator's tools, by a model.

**How it showed.** On `6f358d0` an agent listed a folder with MCP's `shallow`. After the upgrade a teammate created a shard there. The agent was rejected, listed again
as before and to the last page, as the rejection said, and was rejected again, 20 times of 20.

**Cause.** Since [first-page-forgives-listing](first-page-forgives-listing.md) a shallow listing replaces only its like. Format 5 did not store which kind a record was, so it is taken for a full one.
The rejection asked for the listing "in full, to its last page", which this agent had done.

**Why the record is not forgiven.** These two histories leave the same directory, and send the same requests after the upgrade:
1. The agent listed one level, and relies only on that.
2. The agent listed every name, and relies on those in a subfolder. The teammate's shard is in that subfolder, so the new shallow listing shows nothing of it.

To accept the first is to accept the second, which is a stale plan. So both are rejected, and what must hold is that an agent which does as it is told gets through.

**Fix.** The rejection now says "to its last page, and not shallow". The changelog tells operators to reset sessions whose programs repeat a fixed listing.
The tester's script repeats the same shallow listing whatever it is told, so it is still rejected.

**Siblings.** With no upgrade, an agent that once listed in full and then only shallowly met the same wall, with the same words. A first page alone was already named by the rejection.

**Cost.** An agent whose listings were all shallow is told to list more than it needs to.

**Test.** `TestARejectionSaysThatAShallowListingWillNotDo` in `internal/server/httpapi`, which failed before.
