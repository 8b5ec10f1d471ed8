# token-session-refuses-access-key

Status: fixed. The docs were wrong, and the refusal stays.

**Found by** the independent test of clients and connectors, by a model.

**How it showed.** With a token for the session `task-17` and the access key `readgate`, every request got `AmbiguousSession`. The page on S3 said that the key yields to the token.

**Cause.** The page and the code disagreed. The key yielded to every name but the token's.

**Fix.** The key now [yields to none](address-overrides-access-key.md), and the page and the error say to give the same name in both. A key of AWS's form works with such a token.

**Not taken.** If the key yielded, two agents with the keys `ann` and `bob` that were given one such token by mistake would share a session in silence, and overwrite each other.

**Test.** `TestS3Signatures` in `internal/server/httpapi` expects the refusal, as it did before.
