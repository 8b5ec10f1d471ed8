package gateway

import (
	"readgate"
	"readgate/internal/core/cluster"
)

// A node names a request's session by its own map, which may be out of date. An agent that started after a
// change would then leave a read in one session, and have its commit judged in another. So a name that
// rests on the cluster's naming holds only if that is still in force at the request's place in the order.

// Named says which of the cluster's namings gave a session its name. It is zero for a name that all would give.
type Named uint64

// NamedBy returns the Named of a name that rests on a naming.
func NamedBy(naming *cluster.Naming) Named { return Named(naming.Changes + 1) }

// Outlasts reports whether the name still holds after a number of changes of the naming.
func (n Named) Outlasts(changes uint64) bool { return n == 0 || n == Named(changes+1) }

var errRenamed = &readgate.Refusal{
	Code:   readgate.Unavailable,
	Detail: "The cluster has just changed how it names sessions, and this request did nothing; send the same request again.",
}
