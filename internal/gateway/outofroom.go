package gateway

import (
	"fmt"
	"slices"

	"readgate"
)

// checkRoom refuses an agent's commit while a disk that the cluster needs is about to fill. Deletes make room, and pass.
func (c *commit) checkRoom() error {
	node, out := c.Partitions.OutOfRoom()
	if !out || c.Forced || readgate.IsSystemSession(c.CommitRequest.Session) ||
		c.Take == nil && !slices.ContainsFunc(c.Writes, func(w readgate.Write) bool { return w.Kind != readgate.Delete }) {
		return nil
	}
	return &readgate.Refusal{Code: readgate.Unavailable, Detail: fmt.Sprintf(
		"The disk of node %d is about to fill, so commits are refused until an operator adds space, deletes shards or retires an epoch; "+
			"then send the same request again, with the same Idempotency-Key if it had one.", node)}
}
