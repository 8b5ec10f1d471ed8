# s3cmd-sync-clones-one-commit

Status: fixed.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** `s3cmd sync` gave all the shards of one commit the first one's content, and a sync in the other direction wrote that back.

**Cause.** The ETag is the version, which those shards share. s3cmd takes a listing's tag for an MD5, and copies one file in place of downloading the others.

**Fix.** In its listings the tag also has a hash of the shard's name. Conditions take such a tag for its version, and no other tag changes. For this s3cmd is known only by having no name and by the spelling of its signature, since its options change its other habits.

A hyphen in the tag would make it ask for each true MD5, and spare unchanged files. We did not take that. By the source of 2.3.0, it then copies from any file that had the wanted sum when the run began, after it has overwritten that file. So a rename with a new file under the old name would go wrong.

**Cost.** Its `sync` still transfers every file. A program that signs as it does and sends no name sees other tags in a listing than in a fetch.

**Test.** `TestS3cmdTellsTheShardsOfOneCommitApart` and `TestATagFromS3cmdsListingNamesItsVersion` in `internal/server/httpapi`.
