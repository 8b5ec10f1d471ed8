# Failover within 0.7 s

`TestLosingTheLeaderDelaysByAtMost700ms` loses the leader in five ways, on 3 and 6 nodes, and takes the slowest request
on the other nodes. All times are simulated, with 1 ms a hop and syncs that take no time. It found two ways past the limit.

## A deaf leader: 790 ms
A leader that can send but not receive keeps its followers quiet until Raft's check of its majority fails, which takes
one to two leases of 280 ms. The followers then waited their own 300 to 400 ms.

I considered having such a leader stop its heartbeats earlier, and did not build it: any stall of that length would then
cause an election. In `99cc6f5` the leader stands for election as soon as it has stepped down, and a follower takes a
pre-vote from its own leader as it takes a broken connection.

## Split votes: 730 ms to 1.07 s
Followers draw their patience from ten ticks. Two that drew the same granted each other's pre-votes, split the vote and
waited again. It showed in 3 of at most 250 runs.

A wider spread would make it rarer and every failover slower. In `8fc5cd7` the member with the shorter log, or else the
lower seat, leaves the round to the other. After it, none of 480 runs passed the limit. The simulated nodes tick in
step, so real ones should collide less often; that was not measured.
