# resumed-download-counts

Status: fixed.

**Found by** a model that tried troubles which users of other systems have reported.

**How it showed.** After a rejection an agent fetched the shard with `wget -c` or `curl -C -`, over its old file, and sent that file. All 30 such commits were accepted, with the old text, or with old and new text spliced.

**Cause.** The node ignored `Range`, sent the whole shard, and counted that as a fetch. The clients kept the bytes that they had.

**Fix.** A GET counts like a HEAD unless its first range is in bytes and starts at 0. All 30 commits are now rejected, and each is accepted after a download into a new file.
Refusing `Range` would have broken clients that only read. Answering 206 would not have helped, since the old bytes stay.

**Siblings.** Diffs and listings follow the same rule.

**Cost.** An agent that always resumes is rejected until it deletes its file. A client that asks for `bytes=0-99` and uses only those bytes of the answer still counts as having fetched the shard.

**Tests.** `TestResumedDownloadCountsLikeAHead` in `internal/server/httpapi`.
