# token-as-access-key-is-published

Status: fixed.

**Found by** the independent test of rights and tokens, by a model.

**How it showed.** An S3 client had its token as both access key and secret. Its writes succeeded. The feed then gave the token, as the session's name, to a token that could only read, and it lay on the nodes' disks.

**Cause.** Any text was taken as a name. Tokens were hidden only on the way to logs and spans.

**Fix.** A name that has a token of Readgate's making anywhere in it gets 400, which does not quote it. That holds for a session from any source, a shard, a prefix, a take's folders, a fork's parent, the operator's `put`, and a new token's or epoch's holder, session and folders.
A session is also refused if its name is the node's first admin token, which may have any form. Such names that an earlier release has stored are hidden from agents. Operators still see them, and can remove such a shard.

**Not taken.** Hiding the name wherever it is shown would leave it on the disks, and leave a fleet in one session. Looking each name up in the table would miss a token that is a second old, and cost every request a hash.
Content, and the text of a search, are not names, and are not looked at.

**Cost.** One search for `rg_` in each name. Going by the form alone [refused honest names](old-names-like-tokens.md), so a match is now looked up.

**Test.** `TestATokenIsNoName` in `internal/server/httpapi`.
