# password-only-fleet-locked-out

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** Under `--session-from`, agents that sent `fleet:TOKEN` got 400 for every request. docs/rollout.md describes that set-up for a launcher that can set only the password.

**Cause.** The fix of [address-overrides-access-key](address-overrides-access-key.md) took a user name for a session's name if its password was a token. In that set-up it always is.

**Fix.** Under `--session-from`, and through the node as a proxy, the Basic user name is no name, as in the release. The second kind of claim is gone.

**Not taken.** A setting that lists a fleet's user names could not be given before the upgrade.

**Cost.** An agent that sends `task-17:TOKEN` in some requests and `/s/task-17` in others has two sessions, as in the release. Its first kind of request is the same as the fleet's, which must be served, and which its launcher cannot change. docs/api.md has always said that the name is ignored.

**Test.** `TestAFleetsUserNameIsIgnoredWhereTheConnectionNamesTheSession` in `internal/server/httpapi`. It replaces the lines that expected the 400.
