# A restart of all swamps the members

Status: fixed.

**Found by** an independent check of clients' records, on 42 processes with two groups. They shared six cores, and each had 256 MiB.

After all had been killed and started again, the cluster was not ready within a minute, in two runs of two. In the first, two members did not answer `/readyz` in 5 s, and there was no leader.

Every node replays the log from its checkpoint, and asks a member for it. It also asks a holder of each group, which asks a member for the rulings. For each request a member reads up to 2 MiB.
A request that is late goes to the next member too, and is then given up and made again, while the first is still being served. Nothing bounded that work.
Ten seconds after the kill, the members had 235 to 259 MiB each. One had over 200 requests of feeds open.

**The fix.** A member serves two requests from over 64 entries back at a time. Any other such request waits until its caller is about to turn to the next member, and is then refused. Nodes that keep up never wait.
The same scenario was then ready 11 s after the restart, in its one run. `TestAMemberServesFewRequestsFromFarBehindAtATime` holds the bound.

It was not tried without groups, or with more memory.
