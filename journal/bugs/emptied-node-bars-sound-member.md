# emptied-node-bars-sound-member

Status: fixed.

**Found by** an independent test of the fix for [replaced-host-leads-emptied-peer](replaced-host-leads-emptied-peer.md), by a model. That fix caused it, and no release has it.

**How it showed.** A was cut off. The operator took B and C for lost, joined N as B and vouched, so A barred B's key. He then gave that history up, and started A on an empty directory, as the docs say.
Sound B exited with 78, C stored the bar for good, and the cluster stopped serving.

**Cause.** The bars in `seeds.barred` were merged into the roster, which is passed on and dismisses hosts. They name no history, so the check that keeps a lost history's roster from spreading passed for an empty disk.

**Fix.** Kept bars stay out of the roster. If the disk lacks any of them, the node takes no heartbeat, reply or Raft message from the hosts that they list, and tells nobody of them.
It drops them once it leads and commits, or a member that they do not list says that it has a leader that commits. The file then follows the roster.

**Cost.** A replaced host that meets only an emptied node no longer exits at once, but when that node has heard from a current one. Until then its connections are accepted.
If the file lists every other member that runs, as it can in a pair, the node waits, and its log names the file. It cannot tell that from the case that the file is for.

**Tests.** `TestBarsKeptFromAnotherHistoryShutNobodyOut` in `internal/node` fails without the fix. `TestATrustedOldDiskFollowsNoHostThatWasReplaced` covers an old disk in place of an empty one, and `TestBarsThatANodeHasDroppedLeaveTheFile` in `internal/cli/enroll` the file.
Two tests of the earlier fix expected the emptied node to dismiss the replaced host. They now expect it to ignore that host.
That made one of them weaker, and hid that the host's key could again open connections and make calls. The transport now refuses such a key, with a reason for which the host does not stop. `TestANodeThatHasLostItsDataStillRefusesAReplacedKey` asks for both.
