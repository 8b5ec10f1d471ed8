# ended-token-blocks-uploads

Status: open.

**Found by** the second independent test of the fixes to tokens and proxies, by a model.

**How it shows.** Someone begins an upload under a session's name, and hangs up. He has a lately revoked or expired token of its holder, a JWT for another audience, or a forged JWT. The session's next whole PUT of that shard gets 400, and passes when it is sent again. Release 9 did so only for the forged JWT.

**Cause.** An upload leaves a doubt whatever has become of its token, since its own agent may send the rest with the next one: [jwt-401-lets-rest-pass](jwt-401-lets-rest-pass.md). A cut shard is the worse outcome, and for an ended token no node can tell these apart:

1. An agent's upload gets 401. It takes a new token, and its library sends the rest. That must be refused.
2. A stranger's upload with the same old token gets 401. The agent sends the same bytes as a whole text.


**Left to try.** Withdraw the doubt once a JWT's signature has proved wrong under a key that the node knows.

**Test.** `TestAnUploadWithARevokedTokenDoesNotRefuseTheNext` in `internal/server/httpapi` marks it.
