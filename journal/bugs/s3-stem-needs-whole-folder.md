# s3-stem-needs-whole-folder

Status: open.

**Found by** a tester, a model, which looked for sessions that can never commit again.

**How it shows.** An agent lists the prefix `plans/q3` by S3. Any create or delete beneath `plans/` makes that stale, and the same listing does not replace it.
The rejection says to list `plans/`. By S3 that reads every object, so in a folder of over `--max-reads` the session is pruned. A listing by HTTP or MCP is one read, and mends it.

The independent test of clients, by a model, later showed the same for an agent that polls with `StartAfter`. The rejection now says to list from the start.

**Cause.** [The listing is recorded](../s3.md#listings) as a page of its folder, and a record's reach starts at the folder's first name.

**What would mend it.** A record could keep the start of its reach, and tell a prefix from a cursor. That changes how sessions replace and merge reads.
Letting such a page pass for one from the first name is wrong: it would replace a listing that had shown the earlier names.

**Test.** `TestS3` in `internal/server/httpapi`, in the case "a prefix that is no folder".
