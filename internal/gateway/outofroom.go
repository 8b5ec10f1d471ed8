package gateway

import (
	"context"
	"fmt"
	"time"

	"readgate"
)

// checkRoom refuses an agent's commit while a disk that the cluster needs is about to fill. A delete too takes room at first.
// So does a barrier, so a refused commit must not ask for one.
func (k *keyed) checkRoom() error {
	node, out := k.g.Partitions.NoRoomForCommits.On()
	if !out || readgate.IsSystemSession(k.name) {
		return nil
	}
	return &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
		"The disk of node %d is about to fill, so commits are refused until an operator makes room; "+
			"then send the same request again, with the same Idempotency-Key if it had one.", node)}
}

// checkRoomForReads refuses an agent's read or reset once that disk has hardly any room left. Either can begin a session, which is stored.
func checkRoomForReads(g *Gateway, session string) error {
	node, out := g.Partitions.NoRoomForReads.On()
	if !out || readgate.IsSystemSession(session) {
		return nil
	}
	//sim:probe read refused for room
	return &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
		"The disk of node %d is about to fill, so reads, resets and commits are refused until an operator makes room; "+
			"then send the same request again, with the same Idempotency-Key if it had one.", node)}
}

// openToRead is Gateway.open for a request that records a read.
func openToRead(ctx context.Context, g *Gateway, session string) error {
	if err := g.open(ctx, session); err != nil {
		return err
	}
	return checkRoomForReads(g, session)
}

// sparedRoundGap lies between the rounds in which requests' arrivals are placed while commits are refused.
const sparedRoundGap = 500 * time.Millisecond

// untilSparedRound has those share a few rounds of the log. A server asks for a barrier before it has the body, and so before the commit can be refused.
func (g *Gateway) untilSparedRound() time.Duration {
	if _, out := g.Partitions.NoRoomForCommits.On(); !out {
		return 0
	}
	return time.Until(time.Now().Truncate(sparedRoundGap).Add(sparedRoundGap))
}
