# tokenless-chunks-starve-node

Status: fixed. It was never released.

**Found by** the independent test of the fixes to tokens, by a model.

**How it showed.** A client with no token sent PUTs of one-byte chunks on 900 connections, and agents waited up to 6.7 s.

**Cause.** The fix of [jwt-401-lets-rest-pass](jwt-401-lets-rest-pass.md) used up the stream before every 401, outside admission.

**Fix.** It does so only if the request's session is known.

**Test.** `TestAStrangersChunksAreNotReadBeforeItsRefusal` in `internal/server/httpapi`.
