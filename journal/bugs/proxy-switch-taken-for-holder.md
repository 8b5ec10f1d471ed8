# proxy-switch-taken-for-holder

Status: fixed.

**Found by** a model that typed the flag as an operator might.

**How it showed.** `--behind-http-proxy=off`, `=no` and `=10.0.9` were accepted, each as the name of a holder. With a space in place of `=`, the message was "unknown command".

**Cause.** Switches, networks and holders shared one list, and nearly any word is a holder's name.

**Fix.** A holder is now written `holder:planners`, and any other word is refused. A list of words that look like switches would have missed the next one.
Any command that gets a word too many beside a switch now says to write `--switch=VALUE`.

**Tests.** `TestAProxyIsDeclaredOnlyForTheHoldersAndNetworksThatAreNamed` in `internal/server/httpapi`, and `TestASwitchsValueAfterASpaceIsExplained` in `cmd/readgate`.
