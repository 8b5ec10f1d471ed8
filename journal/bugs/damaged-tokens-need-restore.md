# damaged-tokens-need-restore

Status: open.

**Found by** a model, in the search for siblings of [damaged-marks-stop-all-followers](damaged-marks-stop-all-followers.md).

**How it shows.** The table of issued tokens is stored as a body once it is over 1 KiB. If every copy of that is damaged, no token can be issued. By the code, none can be checked or revoked either, and the shard of S3's signers has the same weakness.

**Cause.** Each change reads the table first. The log advises `readgate rm`, but that refuses a system shard.

**What was weighed.** Nothing has been built, for lack of time. The table cannot be kept inline, as the marks are. To delete it would bring back retired admin tokens and retired epochs, which it also lists.

**Left to try.** Keep the retirements in a shard of their own, and let the admin token discard a table that no replica has.

**Test.** `TestTokensCanBeIssuedThoughEveryCopyOfTheirTableIsDamaged` in `internal/node` is marked as expected to fail.
