# Speaking versions 8 and 9, and no longer 7

## The problem

About 45 branches asked whether the cluster spoke version 8. Each was a second behaviour to keep in mind while the judge was rewritten.

## The hello

A hello names the oldest version that its build can speak, and the release for version 8 says 7. So this build has to take a hello of 7, though it cannot speak that version.

| this build's hello | a cluster that still speaks 7 | the last release on an empty disk, among new nodes only |
|---|---|---|
| 7 | A new node on an empty disk would speak 8 to it. That finalizes it unasked, or stops its older nodes. | It joins. |
| 8, which was chosen | It refuses the new node, and nothing changes. | It speaks 7 until it hears better, so it refuses them. It joins once one peer runs its build, or it runs ours. |

## What stayed

A review proposed to drop the canvass too, by which a node asks its peers for their versions before it converts an old directory. It stays: without it, one node of a
version 7 cluster that is upgraded alone relabels its directory, and cannot go back. An empty directory has nothing to lose, so it waits only for builds before version 7.

## In the simulation

Every run used to start at the newest version, and upgrade to an imagined next one. So no seed ran the code that waits for `finalize`. A third of the runs now start at version 8.
