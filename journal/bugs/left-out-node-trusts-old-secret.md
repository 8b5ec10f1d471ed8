# left-out-node-trusts-old-secret

Status: fixed.

**Found by** the independent test of upgrades, by a model.

**How it showed.** A rotation failed in its second step, and was run again while node 1 was down. Node 1 came back, and later led. A host from the old secret then joined through it, and was given 160 partitions.

**Cause.** Node 1 had its new certificate, so its peers admitted it. It had missed only the step that drops the old authority, and nothing ever gave it that step.
`--secret` did not: it compared the secret with the authority that had signed the node's certificate, and found them equal.

**Fix.** Each end of a connection offers the generations that it trusts, as its application protocols in TLS. They agree on the oldest that both have.
A node that trusts an older one drops it, before the connection is used. So it cannot be in the cluster and trust the old secret at once, with or without `--secret`. That flag now also takes the last step alone.

**What lost.**
- Only mending `--secret`. The node rejoins without it, and so does a volume that is put back from between the two steps.
- Asking peers every second. The node would be in the cluster for that second.
- The list of authorities that a TLS server sends anyway. Only the end that dials sees it, and either end may dial.
- Acting in `VerifyConnection`. A server calls that before its client has proved its key, so anybody with a node's certificate could end a rotation early.

**Siblings.** A node that trusted the authority of a rotation which was given up refused the next secret of that generation, and could not start with it. It now takes it.

**Cost.** Nothing is stored or framed differently, and version 7 ignores the offer: three rotations ran beside its binary, by either build's command. A node of version 7 neither learns nor teaches.
A host that joins from the new secret while a rotation is half done ends it for the nodes that have their certificates. The others then need `--secret`.
A node that has met no peer since the rotation cannot know of it. It admits the old secret to itself, and is in no cluster.

**Tests.** `TestANodeThatMissedTheEndOfARotationLetsNoOldHostIn` in `cmd/readgate`, and `TestCatchingUpLeavesOnlyTheSecretsAuthority` in `internal/cli/credentials`.
