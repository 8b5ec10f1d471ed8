# How few servers carry the customer?

## The question

[Earlier runs](scale.md) needed 12 four-core servers for 8,000 attempts a second. They lasted 15 or 20 s, while a gateway's cache takes minutes to fill, and an accept has since become cheaper.
One machine carries that load on seven cores, but it cannot say what links and their packets cost.
**So the question for separate machines is: do 8 four-core servers carry 8,000 attempts a second after five minutes' warming, also with one lost?** If they do not, how many do? Do groups help at this size?
The smallest cluster that answers it has those servers, six machines for agents, and one that keeps the clocks and checks the histories.

The limits were set before the first run. The load is `peak`, whose agents keep a timetable. It is carried if 99% of the attempts are made, the p99 is within 100 ms for reads and 250 ms for commits,
and the history has no violation. That must hold in the minute after the warming, and from 10 s after a gateway's loss of power until its partitions have been rebuilt. The first 10 s are reported apart, since its own agents must move.
`closed` is run too, for comparison with the earlier figures.
