# first-page-forgives-listing

Status: fixed.

**Found by** the independent test of the read rules, by a model.

**How it showed.** Bob listed both pages of a folder of 1,200 shards. Ann created a shard on the second. Bob listed the first page again, which was as before,
and his plan from the old list was accepted.

**Cause.** A first page was recorded as a fetch of the whole prefix, so it replaced the records of every page.

**Fix.** A page's receipt says which names it covered, and a listing's record has a reach. A new page takes off the front of each old record's reach, and the record
ends when none is left (`internal/core/session/listing.go`). The old record is ended and a shorter copy put in its place, so commits in flight and cancellations need no new case.

**Options that lost.**
- Count pages, with the count in the cursor. An agent that repeats its requests would always get through. But two creates at the front push a name off the last page that it
  looks at, and that name's deletion is then forgiven unseen. It also makes a cursor into evidence, which another session could supply.
- Put the reach in the read's own event. The names are looked up at the record's position, so they are not known until it has been placed.
- Shorten the old record in place. A cancelled first page could then not be undone.

**Sibling.** MCP's `shallow` listing replaced a full one, though it shows nothing of what changed in a subfolder. It now replaces only shallow ones.

**The checker** had the old rule too, and a simulated agent that gave up after its first page made it report a rejection with no grounds. It now lets a first page forgive only what later pages may have reached,
and calls a rejection needless only after a listing that was followed to its end (`internal/verify/check/pages.go`).

**Cost.** A page that is not the whole listing always logs its receipt. An agent that lists only the start of a folder must turn the page once if creates have pushed
its old last name beyond it. If a page's receipt is lost, or its record is from format 5, the agent must list to the end once. The rejection says so.

**Tests.** The end of `internal/gateway/testdata/rule10-listings.txt`, which failed before, and `listing_test.go` in `internal/core/session`.
