# A gateway that missed a round stayed one behind

Status: fixed.

Timing each stage of a round showed that its first submission waited three quarters of a tick for the others, although all nodes tick together. It cost time, and no answer was wrong.

The leader waited for every ticking gateway. One that came just too late began the next round, which left when the others ticked again, just before that gateway did.
The leader, or a relay, now waits only for gateways that are at least half a tick past their last submission. A late gateway then has one round to itself.

`TestAGatewayThatStartsLateJoinsTheOthersRound` holds that. [round.md](../round.md#a-gateway-that-stays-a-round-behind) has the figures.
