# replaced-host-blocks-majority

Status: fixed.

**Found by** the independent test of hosts and their replacement, by a model.

**How it showed.** A replaced host came back. A member that restarted heard it first, and ignored the real successor from then on. When the third node was killed, two sound nodes gave 503.

**Cause.** Each node kept whichever host with a number it had heard first since its start, for as long as that one sent heartbeats.

**Fix.** A replaced host's key is barred, and it exits. Without keys, the process that has the granted tenure is always heard, and so is the address in the map, or among the members' addresses on the disk.
After a start, any other address has to wait 2 s for those to speak. A host that is ignored is now told so. Its log and its status say that, and it takes no vouch.

**Siblings.** A new leader chose among two hosts in the same way. It now sees only the reports that have passed this rule.

**Cost.** A cluster whose members all change their addresses during a reboot serves up to 2 s later.

**Tests.** `TestAMemberThatHearsAReplacedHostFirstStillCountsItsSuccessor`, `TestTwoReplacedHostsGainNothingFromAChangeOfLeader` and `TestASecondHostSaysWhatItWaitsForAndTakesNoVouch` in `internal/node`.
