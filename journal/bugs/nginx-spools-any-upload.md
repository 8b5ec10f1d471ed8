# nginx-spools-any-upload

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** A client with no token sent 300 MiB of a PUT of 900 GB, and nginx wrote it all to its disk.

**Cause.** The file lifted nginx's limit on bodies, and no node saw a request until its body was whole.

**Fix.** nginx [passes large bodies on](nginx-hides-broken-upload.md), and keeps the others in 64 KiB of memory. It stores nothing, and the nodes' own limits apply at once. A restore needs no location of its own.

**Test.** `TestNginxKeepsNoBodyOrTokenOnItsDisk` in `internal/verify/faulttest`.
