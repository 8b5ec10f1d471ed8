package gateway

import (
	"fmt"

	"readgate"
)

// checkRoom refuses an agent's commit while a disk that the cluster needs is about to fill. A delete too takes room at first.
func (c *commit) checkRoom() error {
	node, out := c.Partitions.OutOfRoom()
	if !out || c.Forced || readgate.IsSystemSession(c.CommitRequest.Session) {
		return nil
	}
	return &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
		"The disk of node %d is about to fill, so commits are refused until an operator makes room; "+
			"then send the same request again, with the same Idempotency-Key if it had one.", node)}
}
