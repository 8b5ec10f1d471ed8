# node-keys-outlive-rotation

Status: fixed.

**Found by** the project, which documented it.

**How it showed.** A rotation signed each node's old key again. A node shows its certificate to anybody who dials it, so a copy of `node.pem` from before the rotation could be made good again. Every snapshot of a pod's volume has one.

**Cause.** The cluster knew a host by the hash of its key. A new key meant a new host, which must prove its disk.

**Fix.** A node makes a new key, and shows only its public half. The new certificate names the host's old ID, and `Holder` prefers that to the hash. The map, the roster and the bars are unchanged, and a barred host stays barred under a new key.
Version 7 would take such a node for another host, so the command does this only in a cluster of version 8, and otherwise says that it has not. It marks the secret, so that a node which was left out changes its key too.

The last step used to spare the connections of the hosts that took part. A thief's connection names such a host, so that list is gone, and every connection from before ends.

**Cost.** All links are made again once. In seven rotations of three nodes under load, on crowded cores, accepts paused for 45 to 179 ms, and one had an election. One on version 7 paused them for 193 ms.
The command now repeats its last requests if they get 503. A node that restarts between the first step and the second has lost its next key, and the command must be run again.

**Test.** `TestARotationReplacesEveryKeyAndNoHost` in `cmd/readgate`.
