# unchecked-s3-secret

Status: fixed.

**Found by** reading the caveats in the docs, by a model.

**How it showed.** Where no token is required, an S3 request that was signed with a mistyped token, or one from before a restore, had every right. Its reads went to a session of no holder, apart from the same agent's by HTTP.

**Cause.** A client must sign with something, so a signature by no known token was taken for one by none.

**Fix.** Once the cluster has a table of tokens, such a signature gets 403. The secret `none`, which the docs' examples use, can be checked like a token, and still stands for none.

**Not taken.** Refusing only while the table has a token whose root is lost would miss the mistyped ones. Refusing every unknown secret would leave a tokenless client nothing to sign with.

**Cost.** In a cluster that has tokens and does not require them, S3 clients without one must use the secret `none`.

**Test.** `TestASecretThatMayBeATokenIsNotTakenForNone` in `internal/server/httpapi`.
