# presigned-url-names-other-session

Status: fixed.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** Whoever had a presigned URL could add `Agent-Session`, and so add or replace reads in any session of the signer's holder.

**Cause.** The access key yielded to any other name, signed or not.

**Fix.** The access key [must agree](address-overrides-access-key.md) with every other name. If it names none, as `AKIA...` does, the name must be in the signed path or query, in a signed header, or on the token. The sender's address or certificate does not count.

**Not taken.** A presigned GET still replaces the signer's read, though an outsider may have sent it. The signer's own agent sends the same bytes. If it counted like a HEAD, an agent that is given only presigned URLs could never write.
So it is one more case of [one name for two memories](KB13.md), and the page on S3 says to sign for others with another access key.

**Cost.** None for a URL that is used as it was signed, with a name in it.

**Test.** `TestAPresignedURLObeysNothingUnsigned` in `internal/server/httpapi`.
