# nginx-hides-broken-upload

Status: fixed.

**Found by** the independent test against the specifications, by a model.

**How it showed.** Behind the shipped file, a chunked PUT broke off, and its retry with the second half became the shard.

**Cause.** nginx kept each body until it was whole, so that it could repeat the request. No node saw the first copy.

**Fix.** A body that is chunked, or of 65,000 bytes or more, goes to a location that passes it on as it comes. Those are the bodies that a node suspects. Shorter ones are kept and repeated as before.

**What lost.** That location cannot use the file's own way to repeat, by `error_page`: nginx would send only the part of the body that it still has.
Repeating nothing would have nginx answer 503 in the middle of a stream whenever a node is down, with no node having seen it. So nginx's own rule applies, which moves on if nothing was sent.

**Cost.** A large upload whose node dies gets 503. A streamed upload's 429 becomes a 503, since a small one that had come whole may have been sent twice.

**Test.** `TestNginxShowsANodeAnUploadThatBreaksOff` in `internal/verify/faulttest`.
