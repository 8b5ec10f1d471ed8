# presigned-url-never-expires

Status: fixed.

**Found by** the independent test of rights and tokens, by a model.

**How it showed.** An agent had its token as the session token too, as the docs advise after a restore. It presigned a GET for 2 s. The URL worked 4 s later, and also as a DELETE of another object.

**Cause.** An SDK puts the session token into the URL's query. The node took that as a Bearer token, and checks a signature only if the request has no other credential.

**Fix.** A presigned URL that has a token in it gets 403, with a message that says so. Its sibling was an endpoint with `/t/TOKEN`, which is refused too.
The expiry is now checked for every presigned URL, also where no token is required and where its sender has one.

**Not taken.** Checking the signature as well would have refused the expired URL. But the token can be read from the URL, and sent as a Bearer token.
No node can keep a client from making such a URL. What it can do is fail at the first trial, before anybody relies on one.

**Cost.** A token that came back in a restore cannot presign. A new one can.

**Tests.** `TestAPresignedURLThatShowsItsTokenIsRefused` and `TestAPresignedURLExpiresAlsoWhereItProvesNothing` in `internal/server/httpapi`.
