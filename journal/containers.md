# Running as a StatefulSet

## The problem

There was no image or chart, and a trial with pods showed five obstacles. One config and one Secret could not start a cluster. A removed ordinal exited with 78 for ever.
Neither probe suited readiness. With DNS 30 s stale, a rolling restart stopped commits for 18 s. And after an eviction of all pods, two could not serve without the third.

## Choices

| question | chosen | what lost, and why |
|---|---|---|
| How does a pod get its key? | `node --secret` makes it if it is missing | An init container with `cluster join` writes a config onto the volume, which later changes of the ConfigMap would never reach. It also needs a shell in the image. |
| Who founds? | The operator, once, by `kubectl exec` | A post-install hook deadlocks with `--wait`, since no pod is ready. A Job under `.Release.IsInstall` is rendered at every sync by tools that use `helm template`. With all volumes lost it would found an empty cluster under the same Secret. |
| Where is the note kept? | On a second, small claim | A ConfigMap needs a client of the API, a role that lets every pod write, and a live API server at each start and stop. Its gain is that snapshots of disks miss it. But the note exists only while its node is stopped, so it takes a snapshot of both claims in that time, and a restore of both, to do harm. |
| How does an ordinal return? | As another number: 3, 1003, 2003 | Letting a number return would make the list of removed nodes shrink. Nodes merge those lists by union, also without a leader, and a removed host would be told from its successor only by its key. |
| Which probe? | `/servez`: `/readyz` once, and then only whether the node serves | `/readyz` as the startup probe does nearly that, but a pod that restarts on a nearly full disk would never start. |
| What keeps a rollout from stopping a majority? | An admission policy | [Its bug](bugs/rollout-stops-second-pod.md) has the options. |
| Stale DNS | Nodes keep and pass on the IPs behind names | A ClusterIP Service for each pod needs no code, but helps only on Kubernetes, and puts the proxy's own delay in its place. Advertising the pod's IP makes every restart a move, and so meets [emptied-moved-member-blocks](bugs/emptied-moved-member-blocks.md). |

A pod takes the next number only while no cluster has ever taken its key in. Otherwise a removed pod, which its kubelet restarts at once, would join again before the StatefulSet had shrunk.

## Stale names

Either end of a link may dial, so one restart is harmless: the new pod's view of the others is right. After the second, the two new pods each have the other's old IP.
Passing IPs on cures that, through the third. When the third restarts it can reach nobody, so it must have kept the IPs on its volume. Both are needed, since a pod on a new volume has kept none.

Reading the code showed a worse case, which the trial had not met. A dial never checked who answered. If another pod had been given the stale IP, it got the first one's frames,
and the first one's own connections were refused as a twin's, for as long as that connection lived.

## What was run

`internal/verify/charttest` runs the rendered pods in namespaces, with a commit through each pod every 50 ms. These are single runs on shared cores.

| event | longest pause in accepts |
|---|---|
| a rolling restart, with DNS that never learns | 77 ms; without the kept IPs the third pod to restart never gets ready |
| two rotations, and a restart | 82 ms |
| an ordinal added three times and removed twice | 69 ms |
| all evicted, and one stays away | 2.3 s |
| all evicted, and pod 0 loses its claims | 2.2 s |

A real API server, of version 1.34, accepted the rendered objects under strict validation, with no warning from the `restricted` security policy.
There was no container engine or kubelet to run. So the image's build, the security context, the probes' timing, the Service and the disruption budget have not been tried.
