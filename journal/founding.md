# Only a command founds a cluster

## The problem
`cluster init` wrote a directory in which node 0 was the only voter. We call that a first disk. A voter proves its disk by hearing from all other voters, and this one had none, so it could always lead.
A copy that was put back later therefore led a second history under the first one's name. Six guards had grown around that, each after a bug: wait for a caller, give up on word of a formed cluster,
form nothing after such word, ignore a forming leader's map, refuse its feed to other nodes, and admit no node that has data. Two bugs were still open, each with a test of whole nodes:

- Among only new nodes, the copy founded the cluster again, and served ([the founder's case](bugs/vouch-or-founder-beside-another-host.md)).
- With one new node it elected a leader, and its log then kept the sound members from their proof ([first-disk-blocks-reboot](bugs/first-disk-blocks-reboot.md)).

No guard can close the first, since those nodes see exactly what they saw at the real founding. The only difference is that nobody wants a founding now.

A trial with nodes that lived as a StatefulSet's pods showed a third problem. Pods that share one config and one secret all run `join`, and such a cluster never formed.

## Options
These were weighed by reasoning, and the last was built.

| option | extra commands on hosts | a first disk is harmless | one config for all |
|---|---|---|---|
| a flag on `node`, such as `--found` | none, but a flag | no: a flag ends up in a unit or a pod's spec, and is imaged with it | no |
| a mark in the home that the cluster has been founded | none | no: an image of the machine has the home from before | no |
| found only soon after `init` | none | only if clocks are right | no |
| always a command to the running node | one, with a URL and a token | yes | yes |
| that command, which `init` also leaves in the host's memory | none, unless the host reboots first | yes | yes |

An earlier review rejected founding "in the same boot", because it refuses an image that was built for later. With `cluster found` such an image costs one command, and is not refused.
Always asking for the command would have broken every script that follows the documented steps, and gained nothing: the file lies beside the note, which already must never be copied, and names the boot.

## The design
**A first disk counts as an empty one.** That is the whole guard: the node keeps no member ID and knows no voters, and the rules for empty disks do the rest. Five of the six guards went.
The sixth, that a forming cluster admits no node with data, stays, because it limits the harm of a command that is wrong.

**The command takes effect at once or not at all.** The node stores nothing, and the caller repeats it. A command that waited in the node could found the cluster days after its operator had given up.

**Only node 0 founds**, and any node passes the command on. If any node could, two commands through a balancer would found two clusters.

**It waits for as many nodes as replicas.** Before, the founder led as soon as one node called, and a cluster could stay at two voters of three for days. Copies of those two disks could then have formed it with a new third.
That stage now lasts a second or two. `cluster found` also waits for every seed, so a script that repeats it cannot miss a node that is down and has the data. The command of `init` does not wait for seeds: its secret is new.

**On an empty directory the running node writes the first map itself.** We first meant to have pod 0 run `init` with an existing secret. But it would do so again on each new volume,
and a second first map at log index 1, with another member ID, would lie under the real log's entries. With `join` on every pod, a lost volume is only ever an empty one.

## What is left
- A command for a cluster that has served, given while every node that knows of it is out of reach and is no seed, founds a second one. That is a wrong word, like a wrong vouch.
- A snapshot of a machine's memory from before the founding still holds the command of `init`.
- With one replica, `init` makes a whole cluster, and a copy of that directory is an old disk that no peer can expose ([KB4](bugs/KB4.md)). So are copies of all the directories that `up` has made.

## Tests
`internal/node/found_test.go` founds empty nodes, and cuts the founder's power at 20 moments of a founding. Half of the simulation's clusters that grow from node 0 now start on empty disks,
and a first disk that it puts back may meet new hosts, which it had to avoid before.
