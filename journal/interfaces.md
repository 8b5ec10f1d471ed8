# Other shapes of load

## The problem
After [one path](one-path.md) was built, only the plain GET and POST had been timed on it. The swarm could not list, fetch a diff or speak MCP.
2344626 taught it those, and added a variant of `closed` for each shape. [The measurements](measurements.md#shapes-of-load-before-the-nodes-ticked-together) have the table and the method.

The first survey ran while the host was taking cores. Per attempt, against 730 to 750 µs for `closed`, it gave:

| shape | µs an attempt | read p99, ms | what we did |
|---|---|---|---|
| MCP | 1,630 | 180 | fixed |
| a listing of 1,000 names in each attempt | 1,230 | 374 | fixed |
| three shards a commit | 1,140 | 86 | tried one change |
| a new connection for each request | 1,070 | 64 | left |
| diffs, JSON content, no keys | 760 to 770 | 19 to 39 | made diffs cheaper |
| edits, appends, a random node | 640 to 690 | 18 to 29 | left |

Then the builds before and after all changes ran alternately, three times each. Each change touches only one workload. The two for listings were not run apart,
so their own gains are from the profiles: seconds of CPU of all three nodes, in a run of 6 s.

| change | measure | before | after |
|---|---|---|---|
| MCP calls share the round, 3b81ac9 | µs an accept | 1,523, 1,453, 1,526 | 1,090, 1,079, 1,090 |
| | read p99, ms | 54, 42, 35 | 35, 32, 37 |
| both changes to listings | µs an accept | 1,153, 1,185, 1,075 | 911, 900, 907 |
| a listing's JSON is written directly, 9fdd0c5 | s in encoding | 8.5, 7.9, 8.0 | 3.3, 3.3, 3.2 |
| folders' records stay in memory, d1a47f3 | s in `cachedListing` | 2.6, 2.0, 2.4 | 0.2, 0.2, 0.3 |
| only lines that differ are compared, 6b785e0 | s in `Unified` | 2.0, 2.3, 2.2 | 0.6, 0.9, 0.8 |
| | µs an accept | 750, 888, 949 | 805, 921, 888 |
| room for what edits add, c62f568 (taken out) | s in `compose` | 1.2, 1.3, 1.4 | 1.2, 1.5, 1.2 |
| none: `closed` | µs an accept | 763, 695, 690 | 740, 747, 801 |
| the same, with the new build first | µs an accept | 1,010, 753, 838 | 878, 658, 786 |

In five of those six pairs the second build cost more, whichever it was, so we take `closed` to be unchanged.

## MCP
Every call left its batch at once. It had a goroutine, a message to the leader and an announcement of its own, and the buffer that it borrowed became garbage.
Now a tool has the two steps that a GET has: it adds its operation to the round, and finishes afterwards. A JSON-RPC batch gives each call a round of its own through the same two steps.

Of the 250 µs an attempt that are left over plain HTTP, parsing JSON takes 90 and escaping content 75. A commit's content is scanned three times: as part of the message,
as a string, and to unquote it. A read was not timed alone. The read p99 still misses 25 ms at the peak, and we did not find out why. The swarm took 10 cores there, against 4.

## Listings
We expected the 256 partitions to be the cost, but the kept page already spared those. The cost was reflection over 1,000 strings, and the one lookup that proves
the page, which searched every level of the database. Each replica now keeps 16 folders' records. Creates and deletes use them too, which was not timed.
We guessed that direct encoding would be ten times as fast. It is 2.5 times: 65 ns a name. A listing still leaves its batch. Keeping the encoded page would be the next step.

## Diffs
The first version cut both texts down to the change and three lines around it. A random test showed that the library can slide a deletion of repeated lines into those three, which leaves
a hunk with too little context. So the context is now added after the comparison. That form was not timed again. Diffs are about one read in forty here, so the gain does not show in the whole.

## Edits
An edit that lengthened a shard copied it twice, and the profile showed `growslice`. Leaving room gained nothing, so it went again.

## New connections
Of 46 s of CPU, `close` took 7.1, `accept` 2.4 and `epoll_ctl` 2.1. That is the kernel's work, and on loopback it includes the client's side of the farewell. These were weighed and not built:

| option | at most | why not |
|---|---|---|
| Let `close` take the socket out of the poller. | 3% | While a forked child holds the socket, its events would reach the next connection with that number. |
| Set the sockets' options once, on the listener. | 2% | It [went wrong before](fetches.md), since multipath listeners do not pass them on. |

## Not timed
Reads from the disk: the machine's 125 GB keep all blobs in the page cache, whatever `--memory` says. Listings of a folder that keeps changing. Long-lived names over more than nine seconds.
