# presigned-upload-shows-other-shards

Status: fixed.

**Found by** the independent test of rights and tokens, by a model.

**How it showed.** The bearer of a URL for one upload added `Prefer: diffs`, and the rejection had the text of another shard that the signer had read. Without the header it still named that shard and its writer.

**Cause.** An S3 request takes the steps of a plain one, which obey every header. S3's rule that `Host` and `x-amz-*` must be signed covers only the headers that S3 has.

**Fix.** Once a presigned request is identified, its unsigned headers are deleted, but for those that carry it, describe its body or narrow it. So a header that is added to the API later is safe without a thought.
A rejection keeps its code, and names no shard. A 403 no longer lists the token's folders.

**Siblings.**
- An unsigned `Rejection-Receipt` got a stale write accepted. An unsigned idempotency key could use up the signer's keys. That one is refused and not dropped, since its sender believes that a retry is safe.
- A request in a proxy's form was served for the host in its URL, while the signature covers the `Host` header. With a mount for another host, that wrote another shard.
- A signed header could be lengthened by a folded line, or hidden behind an empty first one. The signature's text and the parser then differed.
- The session's name: see [presigned-url-names-other-session](presigned-url-names-other-session.md).

**Not taken.** Refusing every unsigned header would refuse browsers and curl. Narrowing the grant to the one object would not do, since rights are prefixes.

**Cost.** An agent that has only presigned URLs is not told what is stale. Its signer can ask.

**Tests.** `TestAPresignedURLShowsNothingElse` and `TestASignatureCoversWhatIsObeyed` in `internal/server/httpapi`.
