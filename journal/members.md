# Do three members carry the claims of 250,000 attempts a second?

## The question

The next step in scale is relays, which store payloads and send the leader only [claims](claims.md). That is worth building only if three members can
order the claims of far more attempts than the 56,600 at which the leader's link was full. The estimate was 330 bytes in and 220 out for each attempt, and a ceiling of 300,000 to 400,000.
Under 160,000 the plan is to stop, and to make batches more compact in its place.

On a quiet machine of 32 cores the ordering goroutine ended it, at 189,000 to 215,000. That machine can say whether a change to that goroutine helps. It cannot say whether a link does, since loopback costs almost nothing.
**So the question for separate machines is: over a real link, with a four-core leader, what rate do three members hold, and what ends it?**
The smallest cluster that answers it has six machines: the members, and three for the relays, so that none of those has a fuller link than the leader.

The limits were set before the first run. A rate counts as carried if 98% of it is answered, the p99 of a round is under 50 ms, there is no election, and every checked result is right.
