# two-moved-members-never-meet

Status: fixed.

**Found by** the independent test of hosts and upgrades, by a model.

**How it showed.** Two of three hosts rebooted, and came back with their disks and keys at new addresses. Each waited for the other, and all requests got 503, though the third heard both.

**Cause.** Only the map passed addresses on, and that needs a leader. Each of the two called the other at its old address, and needed its reply for a proof.

**Fix.** A node that has no leader says in its replies where it hears the voters, and a node that has none calls those addresses too. Whether a host that answers there counts is decided as before.

**Siblings.** Any node that both can reach will do, also one that is only named in `--seeds`. If every address has changed, one of the new ones must be in `--seeds`.

**Cost.** Up to five addresses in a reply, only while there is no leader.

**Test.** `TestTwoMembersThatRebootAtNewAddressesMeetThroughTheThird` in `internal/node`, which fails without the fix. The tester's script and its control pass.
