# bucket-in-host-ignored

Status: fixed.

**Found by** a check of the manual's warnings against the real programs, by a model.

**How it showed.** With the endpoint `gate.example` and the defaults of the SDKs for Go and JavaScript, a put of `s3://team/plans/q3` wrote the shard `plans/q3`. Every other bucket showed it too.

**Cause.** A host that the node had not been given was taken for the endpoint, and so the key's first folder for the bucket. Nothing else in a request says where its bucket is.

**Fix.** A signed request is served only if its host is an address, has no dot, is one of the node's names, or is one label of three bytes or more before such a name. Any other gets 400, which names `--allowed-hosts`.
That also ends two other guesses: under `--allowed-hosts gate.example`, `s3.gate.example` had the bucket `s3`, and `team.s3.gate.example` the bucket `team.s3`.

A sibling was a bare `+` in CopySource. It was always a plus sign, though those SDKs leave the encoding to their callers, whose form encoders mean a space. It is now refused unless `%20` or `%2B` shows which.
We first meant to use the rule for queries, but that takes `%2F` for a form encoder's, and Go's `PathEscape` writes it beside a literal plus.

**Cost.** Path-style clients of a name with a dot need the flag, though their requests were read rightly. The chart gives it the Service's names. An endpoint directly beneath a listed name, such as `api.gate.example`, must be listed itself: its requests are byte for byte those for a bucket `api`.

**Test.** `TestNoBucketIsGuessed` and `TestAPlusInACopysSourceIsNotGuessed` in `internal/server/httpapi`.
