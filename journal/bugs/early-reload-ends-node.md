# early-reload-ends-node

Status: fixed.

**Found by** a model that compared the systemd unit with systemd's documentation.

**How it showed.** SIGHUP in a node's first 25 ms ended it, 18 times of 18. systemd takes that for a clean exit, and does not restart it.

**Cause.** With `Type=exec` a unit counts as started at once, so `systemctl reload` could come before the node handled the signal.

**Fix.** The unit is of `Type=notify`, and the node reports its start once it listens. Handling the signal earlier would only have made the window shorter.

**Siblings.** The reload needs `procps`, on which the package now depends. The unit may now bind ports 80 and 443.

**Test.** `TestANodeOutlivesAReloadFromTheMomentThatItReportsItsStart` in `cmd/readgate` plays the supervisor. The unit has not been run under systemd.
