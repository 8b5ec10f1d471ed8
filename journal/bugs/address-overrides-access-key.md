# address-overrides-access-key

Status: fixed.

**Found by** the independent test of rights and tokens, by a model.

**How it showed.** Under `--session-from address`, an agent read by S3 with the access key `task-17`, and committed by HTTP under `/s/task-17`. Its stale plan was accepted.

**Cause.** The access key yielded in silence to any other name, so the read went to the address's session.

**Options.** Two agents send the same request. One has its task's name as the key, and uses that name by HTTP. The other has its fleet's key, and names nothing by HTTP.

| option | result |
|---|---|
| The connection wins, as before. | The first agent is split. |
| The key wins. | The second is split, and its fleet shares one session. |
| Record the read under both names. | A read costs two records, and the fleet's shared session is soon pruned. A write would have to be judged in both. |
| Refuse. | Neither is split. Each is told at its first request, and its launcher can mend that. |

**Fix.** We refuse. The key must agree with every other name, also the URL's or a header's, and names the session if nothing else does, [except under `--session-from`](unnamed-connections-share-access-key.md). Keys of AWS's form still name none.
We took a Basic user name for a sibling, and refused that too. That [locked out a documented set-up](password-only-fleet-locked-out.md), and is undone.

**Cost.** An S3 client that has a placeholder as its key, and its name elsewhere, gets 400 until the two agree.

**Test.** `TestCredentialsThatNameAnotherSessionAreRefused` in `internal/server/httpapi`. One line of `TestS3`, which expected the key to yield, now uses a key that names none.
