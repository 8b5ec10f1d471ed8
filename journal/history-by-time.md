# Old versions, by time

## The problem

A node kept 512 MiB of old versions. In a trial, none of 50 bad writes could be reverted after 225,104 commits, which is 28 s of the peak, or 19 MB a second. Nothing showed that window.
Ten minutes need 11.5 GB on a node that holds every partition.

## The options

These were weighed, and only the last was built.

| rule | why not |
|---|---|
| a larger fixed budget, such as 16 GiB | It fills a small volume, and a full disk refuses commits |
| a share of the disk's size | The three nodes of `readgate up` would each take it, and it is blind to whatever else is on the disk |
| all but a reserve | Dropped blobs free their room only once they are compacted, and garbage may be half of the live bytes. A disk that is always nearly full also silences its alert |
| **no more than is left free** | |

With n nodes on one disk each gets 1/(n+1) of the room, with no node knowing of the others. If anything else grows, old versions shrink by half as much. What they leave covers their own garbage.

Time alone would have been a step back for a quiet cluster, which kept its versions for ever within 512 MiB. So that much stays ageless. A `--history-budget` that is set alone means what it did.

## Memory

An old version with a blob costs up to 58 bytes in a table that cannot be evicted. At about a thousand a second, a day would take 5 GB. So the room is also scaled to keep that table and the lists of pages within a twentieth of `--memory`.
With the default that is five million bodies, or about 80 minutes of the peak. The limit counts current bodies too, since it is their sum that must fit. A node with more current bodies than that keeps only the ageless part, and says why.

## Wrong guesses

- The first default was an hour, to bound rebuilds. But the record of commits shares the flag, and a bad night is found in the morning. It is now a day, and the memory limit bounds the peak anyway.
- The status first named whichever limit was lowest. The estimate for memory is far too low while there is little history, so a test saw "memory" on a node that the disk had cut short. It now names the limit that was last met.

## The price

A rebuilt node fetches old versions before it is ready. At 300 MB/s, 80 minutes of the peak would add five minutes. That is computed, and was not run.
Fetching them after readiness would be the next step: they matter to no verdict.
