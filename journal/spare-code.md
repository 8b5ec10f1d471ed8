# How much of the code is spare?

## The problem
Release 8 had 141,024 lines of Go without tests, and the aim was to end release 9 with no more. It has about 166,000. A review had guessed that 6,000 could go with no loss to users.

## What was searched

| search | found |
|---|---|
| `deadcode`, from every program | Six functions that only tests call, and the polled listener, which Linux does not use. |
| a pass over the types, for what is declared and never read | Five functions and a field. The rest were keys of maps, decoded members, and methods that libraries call. |
| runs of five equal lines, without tests and imports | Twelve pairs among the 200 longest, of which ten were in the commands and the operators' routes. The others have only the same shape, such as lists of constants. |
| tests for a version before 8 | One spoke to a live peer, in `cluster rotate`. The others read what release 7 stored, such as a search's glob, and must stay. |
| libraries for JSON | A node has one beside the standard one. The third is in the tests, the swarm and the simulation, which so share no parser with the server. |

What was found and deleted came to about 100 lines. Our guess that thousands were lying about was wrong: the linter had refused unused code all along.

## Where the growth went
These are net lines since release 8, for the largest.

| what | lines |
|---|---|
| `sync` | 2,200 |
| merges of declared shards | 1,800 |
| long sessions: packs in `core/session`, and their cache | 3,000 |
| the simulation, the checker and the swarm | 2,800 |
| replicas: the horizon, purges and arrears | 1,300 |
| admission | 1,000 |

Each is a feature or a fix that was asked for. So the aim can now be met only by dropping a feature. The review's largest candidate is groups, at about 4,000 lines, and we kept them, since [120 servers need them](many-servers.md).
