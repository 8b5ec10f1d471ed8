package world

import (
	"context"
	"strconv"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
)

func groupsOf(number int) cluster.Choices {
	return cluster.Choices{cluster.Groups: strconv.Itoa(number)}
}

// regroup is an operator who keeps changing the number of groups, so that carried and stored bundles meet in one log.
func (w *world) regroup() {
	for time.Sleep(span()); !w.tormented; time.Sleep(spread(200*time.Millisecond, 15*time.Second)) {
		groups := pick(0, 1, 2)
		w.logf("there are to be %d groups", groups)
		pick(w.hosts...).call(time.Second, func(ctx context.Context, n *node.Node) {
			if _, err := n.Choose(ctx, groupsOf(groups)); err == nil {
				w.reach("number of groups set")
			}
		})
	}
}

// A mischief befalls one kind of the messages of relays, while all else goes on. A bad network seldom
// lets a relay pass its trial, so without this few seeds would have one that is in use and yet loses or delays something.
type mischief struct {
	kind       rpc.Kind
	lost, late float64 // chances
	// sparesLeader leaves the followers without claims, while gateways notice nothing.
	sparesLeader bool
}

func (w *world) makeMischief() {
	for ; !w.tormented; time.Sleep(span()) {
		w.mischief = pick(
			mischief{},
			mischief{kind: pick(rpc.Relay, rpc.Parcel, rpc.Returned, rpc.Stored), lost: pick(0, 0.1), late: pick(0.02, 0.2)},
			mischief{kind: rpc.Parcel, lost: pick(0.3, 1), sparesLeader: true},
		)
		w.logf("relays suffer %+v", w.mischief)
	}
}

// waylays reports whether a frame is lost, or is to be sent later.
func (w *world) waylays(from, to string, frame []byte, send func()) bool {
	m := w.mischief
	if rpc.Kind(frame[0]) == rpc.Returned {
		w.answersParcels = from
	}
	switch {
	case w.tormented || rpc.Kind(frame[0]) != m.kind || m.sparesLeader && to == w.answersParcels:
		return false
	case chance(m.late):
		time.AfterFunc(spread(time.Millisecond, maxStraggle), send)
		return true
	default:
		return chance(m.lost)
	}
}
