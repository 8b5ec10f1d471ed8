# sieve-skips-after-latin1

Status: fixed.

**Found by** the independent test of clients and parts, by a model.

**How it showed.** A shard had `Zoé T17` in Windows-1252, with no charset. A search that ignored case did not find `t17`, and its session's commit was accepted.

**Cause.** A shortcut ran the sieve on the raw bytes. It took the accented letter for the start of a UTF-8 sequence, and skipped the ASCII after it.

**Fix.** The shortcut is gone. Every shard is decoded first.

**Cost.** One more pass over each shard that does not match, to check that it is UTF-8.

**Test.** `TestLines` in `internal/base/grep`.
