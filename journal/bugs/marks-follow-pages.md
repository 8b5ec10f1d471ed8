# marks-follow-pages

Status: fixed.

**Found by** the simulation, once a session's records named their nodes. Two replicas gave different nodes for one read. Version 8 has the bug, but no seed had shown it.

**How it showed.** A session with over 64 reads, one of them an MCP read that had replaced another, was stored and read back. Some of its records then had the grounds of their neighbours, or the marks that make a read a refusal's. So an append could outlive the fetch that it rested on, and a blind write pass.

**Cause.** Those fields are stored page by page: each page's records, and then the records that those have replaced. But the pages themselves are not stored, and a reader cuts its own.

**Fix.** The writer follows the pages that a reader will cut. That needs no new format, and version 8 reads the result rightly too. What version 8 has already stored cannot be mended.

**What lost.** An order that does not depend on pages is simpler, but would have had to wait for `finalize`, with the old order kept beside it.

**Test.** `TestALargeSessionIsReadBackWithEachGroundInItsPlace` in `internal/core/session` failed before. The simulation has a plant of this name.
