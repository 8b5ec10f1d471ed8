# Rotating the cluster's secret

## The problem

The authority never expired, and nothing could replace it. Whoever had a leaked `cluster.secret` could add a node for ever, and the only cure was a restore into a new cluster.
On Kubernetes every pod can read that file.

## Options

| design | outcome |
|---|---|
| The operator edits each host's files three times, and nodes reload them | Not built. Nothing checks that every host has finished one pass before the next begins, and a mistake splits the cluster. |
| The trusted authorities are in the map | Not built. A node needs them before it can fetch a map, so they must be in its files anyway. A vouch that loses entries would also bring an old authority back. |
| **One command takes all nodes through three steps, and each stores them in its identity** | Kept. It needs no new entry in the log. |

The steps are to trust both authorities, to show a certificate of the new one, and to trust only that. Each authority has a generation in its name, and a node takes only a later one.
So two rotations at once cannot each win half of the nodes, and a pod ignores a Secret that its operator has not yet replaced.

**Nodes first kept their keys.** The cluster knows a host by the hash of its key, and a new key meant a new host that must prove its disk. The secret never held those keys, so its leak does not expose them.
But a copy of a volume does, so they now [take new ones](bugs/node-keys-outlive-rotation.md) and stay the same hosts.

**At first no connection between the nodes was broken.** A broken link to the leader can start an election, so the last step listed the hosts that took part, and those kept theirs.
That would also keep a connection made with a stolen key. Now all end within 100 ms, and are made again.

A node that misses only the last step [takes it from its first peer](bugs/left-out-node-trusts-old-secret.md).

The admin token changes in the second step, and the old one is retired after the third. Retiring it at the first node would lock the command out of the others.

## What it does not do

A node that an intruder has already joined is in the map, and is renewed with the rest. Tokens that an intruder has issued stay too. The operator must look at both lists.
A volume that is put back from before a rotation trusts the old authority until it is given the new secret. The others refuse it meanwhile.

Two rotations and a restart under a light load paused accepts for at most 82 ms, where the load's own pause was 50.
