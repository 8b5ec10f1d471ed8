package timing

import "time"

// How long after an answer the reset of its connection means that the client dropped it.
// A later reset is taken for the end of an idle connection.
const (
	// DroppedWithin is for an answer that a client takes with one read. Pools keep idle connections for longer.
	DroppedWithin = time.Second
	// DownloadDroppedWithin is for a large answer, whose end can lie in the client's kernel while the client reads slowly.
	// Balancers and firewalls mostly let a connection idle for 30 s or more.
	DownloadDroppedWithin = 25 * time.Second
)

// StakeWait is how long a fetch waits for another node to say what it would replace. It then asks its client for proof in any case.
const StakeWait = 50 * time.Millisecond
