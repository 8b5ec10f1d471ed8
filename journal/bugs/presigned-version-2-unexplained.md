# presigned-version-2-unexplained

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** A URL that boto3 had presigned with its defaults got 501, "?AWSAccessKeyId is not served here".

**Cause.** The operation was parsed before the signature, and took the parameters of Version 2 for an operation's.

**Fix.** If neither can be parsed, the answer is the signature's: 400, which says to set the version to `s3v4`. It costs a served request nothing.

**Test.** `TestAPresignedURLOfVersion2IsToldWhichVersionToUse` in `internal/server/httpapi`.
