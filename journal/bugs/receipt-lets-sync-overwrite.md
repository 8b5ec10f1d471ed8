# receipt-lets-sync-overwrite

Status: fixed.

**Found by** the independent test of clients, by a model.

**How it showed.** A rejection showed the AWS CLI a change, and said not to download it. The next `aws s3 sync` uploaded the old file over the teammate's.

**Cause.** An echo counts as a fetch. That suits a copy in a model's memory, and the CLI's copy is a file.

**Fix.** Clients that say that they move files are shown no changes, and cannot echo: the AWS CLI, and the SDKs' transfer managers that name themselves. They are told to download.

**Tried, or not built.** An echo could permit a whole write only of the shard that carries the receipt. But an agent that is shown a board and a spec rightly writes both. An old boto3 does not mark `upload_file`. Its echo then does what a `get_object` into memory does, which is [a known limit](unshown-read-replaces.md).

**Test.** `TestAClientThatUploadsFilesIsToldToDownloadAndNotShownChanges` in `internal/server/httpapi`.
