# pods-hold-the-secret

Status: open.

**Found by** the project, which documented it, and the review of the manual, by a model, which listed it as a leak.

**How it shows.** The container that serves agents mounts `cluster.secret`. Whoever takes over one pod can add nodes, and has the admin token.
The claim `data` has that token and the node's key too. So a snapshot of it gives every right, and opens [the sealed roots](disk-can-sign-s3-requests.md) beside them.

**Cause.** A pod enrols itself, so that a lost volume is replaced with nobody called.

**Attempt.** Give the secret only to an init container. That was tried by having a node delete the file once it had enrolled, under the chart's tests.
- Four of five passed. `TestARemovedOrdinalReturnsOnlyOnNewVolumes` never ended: a pod learns that its number was removed only from its peers, and then needs a new certificate. The kubelet restarts the container, and not the init container.
- [A pod that was left out of a rotation](left-out-pod-stays-out.md) also needs the new secret while it runs.

A sidecar that holds the secret and enrols only its own ordinal would cure both. It was not built, because of the second trial: with the secret deleted, `cluster rotate` in the pod moved all three nodes to a secret of the pod's own making.
The pod needs the first admin token for `cluster found` and `cluster vouch`, and that token may rotate. Its node's key alone would do too, since a node takes a rotation's steps from any peer. So hiding the file would take nothing from an intruder.

**A second attempt, for snapshots.** The chart kept the key and the token on the claim `note`, which backups leave out. The chart's four tests of restarts, removal, lost volumes and rotation passed.
Three real nodes were then upgraded in turn from the old paths, and each enrolled a new key. The token that was left on `data` still read shards. And a node that was rolled back exited, since its old key had been replaced.
So it would break `helm rollback`, and was not kept. To move the token alone would gain nothing, since the key gives every right too.

**Left to try.** All three together: the sidecar; nodes that store only a hash of the admin token; and a new authority that must be signed by the old one. The second ends `kubectl exec` with no token, and the third ends rotating after the secret is lost. A node would still read and write every shard.

**What has changed.** After an intrusion, one rotation now ends the secret, the token and [the pods' keys](node-keys-outlive-rotation.md).

**Test.** `TestAPodThatServesAgentsCannotAdmitOtherNodes` in `internal/verify/charttest`, marked as a known bug.
