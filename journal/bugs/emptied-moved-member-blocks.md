# emptied-moved-member-blocks

Status: open.

**Found by** a tester's attempt to break the fixes to hosts, by a model.

**How it shows.** All hosts reboot, and one member comes back at a new address with its own key and an empty directory. The two sound members answer 503 until each is vouched for. `6f358d0` recovered by itself.

**Cause.** It is the cost of [second-host-still-proves-old-disk](second-host-still-proves-old-disk.md): an empty disk away from its member's [seat](../hosts.md#seats) counts toward no proof. The docs still advised emptying the directory, and no longer do.

**Why it stays.** The two members see the same in another history. There the empty host is a clone of the third member's machine, the real one is cut off with commits that one of the two has missed, and the other's disk has been put back.
Counting a host for its key alone would lose those commits, with only one old disk among the members.

**Test.** `TestAMajorityServesAfterAPowerCutBesideAnEmptiedMemberAtANewAddress` in `internal/node`, marked as expected to fail. It also shows that the vouches end the wait.
