# Speaking versions 9 and 10, and no longer 8

## The problem

Some 45 branches still asked whether the cluster spoke version 8, and one file put into the trash what a node of that version had deleted. Release 10 needs only release 9 beside it.
The way is that of [the release before](version-9.md): hellos name 9, a hello of 8 is taken, and a directory of format 8 is converted once its peers run this build.

## A state that is new

A converted cluster speaks 9 while its map still names 8, until `finalize`. Two rules went by the map, and would have mixed the versions there.

| rule | before | now |
|---|---|---|
| A move that leaves a stray copy is noted in the map | only if the map named 9 | always |
| A removal gives up the node's old versions | if the map named 8 | never; that takes `give-up-versions` |

`TestGivingUpVersionsLosesOnlyThoseThatNoOtherNodeHas` plays the second in that state.

## What stayed

All that reads stored data stayed, since a directory of format 8 may hold entries that are yet to be applied. So did the tracing of fetches that name no node, which a review had listed for removal: such a directory's sessions hold them.

## What it cost

No live cluster can make an outcome of version 8 now, so the test of its replay plays only 9 and 10, and `revealUnversioned` has lost its test on a cluster. Three tests of what version 8 did went with their code.

`TestContractBeforeAnUpgradeIsFinal` had been deleted with version 7. It is back, and now plays every script of the contract.
