# signed-path-not-canonical

Status: fixed.

**Found by** the independent test of the code against its libraries and protocols, by a model.

**How it showed.** boto3 presigned a GET of `report (1).md`. aiohttp sent `%28` as `(`, and got 403, with an error that blamed the token. So did keys with `:`, `,`, `@`, `=` or `'`. `d6ae0848` has it too.

**Cause.** A node checked the signature against the path as it was sent. A signer escapes every byte but the unreserved ones and `/`. The query was already encoded anew.

**Fix.** The node also tries the path with those bytes escaped. It undoes no escape and removes no dot segment, so both forms name the same object. `%2F` is never `/`, and `+` is never a space.

**Cost.** For a path that has such a byte bare, each token that is tried takes up to two MACs.

**Test.** `TestASignatureHoldsForItsPathWithFewerEscapesAndForNoOtherObject` in `internal/server/httpapi` failed before.
