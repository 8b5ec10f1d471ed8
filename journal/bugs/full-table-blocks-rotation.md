# full-table-blocks-rotation

Status: fixed.

**Found by** the independent test of JWTs, by a model, from reading.

**How it showed.** Only in its test. Once tokens had filled the table, every JWT with an issuer's new key got 503, and no first admin token could be retired, which is the last step of `cluster rotate`.

**Cause.** Both take room in the table, and issued tokens could take all of it.

**Fix.** Tokens, trusts and epochs leave the last 64 KiB to those two. That holds about 150 more RSA keys.

**Cost.** The table holds 1.6% fewer tokens. One that release 9 has filled has that room only once some tokens have gone.

**Test.** `TestATableThatIsFullOfTokensTakesNewKeysAndRetirements` in `internal/server/access`, which failed before.
