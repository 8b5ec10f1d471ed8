# Epochs

## The problem
Tombstones grow by 7.5 GB a day at the peak. No store can bound them while every new string must be accepted: with bounded state, two sets of used strings share a state,
and a string in only one is either taken for new or refused though new. Expiry by time would weaken two promises. What is left is to be told that some agents will never come back.

## Who is in which
An agent that came to a new epoch with its memory would find an empty read set. So the epoch belongs to the holder, and changes only when an operator retires it.

Our first design had a current epoch, which each new holder got. But the table of tokens cannot tell a new holder from one whose tokens have all been revoked or have expired, and whose agents wait for the next.
It would have to keep every holder that it had ever seen, and could not know those from before the upgrade. So all holders are in one common epoch, unless an operator has begun another for them.
That command took such a holder for a new one all the same, so the table now has [a register](bugs/epoch-begin-forgets-reads.md) that may say that it does not know.
An epoch for each holder would need no command, but a fleet with a holder for each agent would have a million shelves.

A watermark would retire epochs in order, and one long-lived holder would then keep all later ones. Each partition keeps a list, of 3 bytes an epoch.

## How a replica knows
| | |
|---|---|
| a field in every event, record and query of a session | It is exact. But one path that forgot it would file a tombstone where nobody looks, which is a wrong accept. |
| **48 bits of the ID** | Nothing else changes, and the epoch cannot be lost on the way. |

That leaves 80 bits to tell one epoch's names apart. With a million live sessions at the peak, two would meet once in four million years.
One plain hash in 2^48 shows a given epoch by chance. It is filed there, and refused once that is retired, so it is never taken for new.

The epoch is in the session's name too, as `holder (epoch 3)/name`. Folders, parallel commits and the monitor compare names, and all stayed right without a change.
A request without a token can spell such a name, and may have done so before the upgrade. It gets a prefix that is not hashed.

## Epoch 0
It has the operators' commands, whose keys must go on working, and requests without a token, which no revocation reaches. We thought of refusing to retire it, but every existing holder is in it.
So its names all count as pruned, which operators' commands ignore, and its keys are remembered afresh.

## The disk
Three nodes of 256 MiB went through 30 epochs, with two holders in turn and 9,000 to 32,000 keyed commits in each. Each epoch was retired once the next had run.
After every retirement a node had only the last epoch's tombstones. Their files took 596 KiB after epoch 18 and 608 KiB after epoch 30, and went up and down with that epoch's load.
The database went between 18 and 31 MB over the same epochs. It keeps a retired epoch's sessions and outcomes until their own budgets drop them.
