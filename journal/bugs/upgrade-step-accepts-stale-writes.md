# upgrade-step-accepts-stale-writes

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** A fleet that was named by address had one access key, `fleet`, and got 400 after the upgrade. The changelog said to put `/s/KEY` in the endpoint. With that, bob overwrote ann's work, and a plan by HTTP passed on a stale read by S3.

**Cause.** The step was wrong for a shared key. A name in the URL wins over the connection's, so the fleet was one session by S3, and each agent had another by HTTP.

**Fix.** The changelog, docs/s3.md and the 400 first give a key that names none, with which every agent keeps the session that it had. They allow `/s/KEY` only for a key of one agent that has that name by HTTP too.

**Not taken.** A node cannot mend `/s/fleet` itself. An agent with the key `task-17` and `/s/task-17`, which commits by HTTP under that name, sends the same request, and must be in the named session. The release also put `/s/fleet` in one session.

**Cost.** None beyond [the refusal's](address-overrides-access-key.md).

**Test.** `TestCredentialsThatNameAnotherSessionAreRefused` in `internal/server/httpapi` looks for the key in the 400, and uses it.
