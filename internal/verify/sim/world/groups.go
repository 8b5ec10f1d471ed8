package world

import (
	"context"
	"strconv"
	"time"

	"readgate/internal/core/cluster"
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
