# unnamed-connections-share-access-key

Status: fixed.

**Found by** the independent test of the fixes to credentials, by a model.

**How it showed.** Under `--session-from address`, two agents in a network that was not listed had the key `fleet`. They got 200 in place of `no_session`, and one overwrote the other.

**Cause.** The fix of [address-overrides-access-key](address-overrides-access-key.md) let the key name the session wherever the connection gave none. So did a missing certificate, an HTTP proxy, and a balancer that names no client.

**Fix.** Under `--session-from` a key must agree with a name, and is never the only one, as in the release. S3's `NoSession` now gives the cause, such as the unlisted address. It used to ask for the key that was already set.

**Cost.** An agent there with a key of its own needs `/s/NAME` too, as it did in the release.

**Test.** `TestAFleetsKeyDoesNotStandInForTheConnection` in `internal/server/httpapi`. It replaces two lines that expected the key to be taken.
