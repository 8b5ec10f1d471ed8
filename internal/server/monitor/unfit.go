package monitor

import (
	"context"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/node"
)

// Unfit reports whether the node lately could not serve, for a fault that its agents would leave behind. Load is no such fault.
func (m *Monitor) Unfit() bool { return m.unfit.Load() }

func (m *Monitor) watchFitness(ctx context.Context) {
	for wait.For(ctx, time.Second) {
		reasons := m.node.Reasons().With(node.Unserving)
		m.unfit.Store(len(reasons) > 0 && !reasons.Has(node.AwaitsRestore) && (!reasons.AreShared() || !m.mostAreTroubled()))
	}
}
