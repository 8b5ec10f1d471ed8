package gateway

import (
	"context"
	"sync"

	"readgate"
	"readgate/internal/base/recent"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/sequencer"
)

// RestoreSession is the author of a restore's commits. Only it can write while the cluster
// awaits its backup, and it cannot once the cluster has opened.
var RestoreSession = readgate.SystemSession("restore")

// ErrRestored refuses a restore of a cluster that has opened.
var ErrRestored = &readgate.Refusal{Code: readgate.PreconditionFailed, Detail: "This cluster has been restored already, and serves agents."}

// ErrBegunAgain refuses what comes from a run of a restore after another has begun.
var ErrBegunAgain = &readgate.Refusal{
	Code:   readgate.PreconditionFailed,
	Detail: "Another restore of this cluster has begun since this one did: let that finish, or run the restore again.",
}

var errRestoring = &readgate.Refusal{
	Code:   readgate.Unavailable,
	Detail: "The cluster is being restored from a backup and did nothing; send the same request again later.",
}

// Restoring returns the refusal that agents get while the cluster awaits a restore, or nil.
func (g *Gateway) Restoring() error {
	if m := g.Directory.Map(); m != nil && m.Settings.Awaits != 0 {
		return errRestoring
	}
	return nil
}

// isOpen reports whether the cluster serves every agent.
func (g *Gateway) isOpen() bool {
	m := g.Directory.Map()
	return m != nil && m.Settings.Awaits == 0
}

// open waits until the node knows its cluster, and refuses all but the restore while it has only
// part of a backup.
func (g *Gateway) open(ctx context.Context, session string) error {
	if err := g.formed(ctx); err != nil {
		return err
	}
	if !g.isOpen() && session != RestoreSession {
		return errRestoring
	}
	return nil
}

// checkRestore returns the objection, if any, that the stage of a restore calls for, even in observe mode.
//
// The map may be newer than the rules that the commit is judged by, or out of date. But every
// step of a restore changes the rules' version, so the sequencer then sends the commit back.
func (w *witness) checkRestore(ctx context.Context) (*objection, error) {
	switch {
	case w.name == RestoreSession && w.g.Directory.Map().Settings.Awaits == 0:
		return &objection{ErrRestored}, nil
	case w.restoreFloor != 0 && w.restoreFloor < w.g.Directory.Map().Settings.Floor:
		return &objection{ErrBegunAgain}, nil
	case w.intent.Policy == judge.Force:
		return nil, nil
	}
	return w.checkQuarantine(ctx, w.look)
}

// checkQuarantine returns the objection, if any, of the quarantine that follows a restore. In that, sessions count
// as pruned, since the backup does not have their reads. It may call look for a new view.
func (k *keyed) checkQuarantine(ctx context.Context, look func(context.Context, readgate.Position) error) (*objection, error) {
	switch {
	case k.quarantined():
		return &objection{errPruned}, k.keepPruned(ctx)
	case !k.view.Quarantined:
		return nil, nil
	case !k.span.Closed(): // It has been lifted since the view was taken. A refusal could no longer keep the session pruned.
		return &objection{}, nil
	}
	wait.For(ctx, rulesInterval)
	return &objection{}, look(ctx, k.view.KeyAt)
}

// quarantined reports whether the session may be pruned for no other reason than that the cluster was restored.
func (k *keyed) quarantined() bool { return k.view.Pruned && k.g.Directory.Map().Settings.Restored }

// keepPruned has a session that the quarantine refuses stay pruned once that is lifted.
func (k *keyed) keepPruned(ctx context.Context) error {
	k.beforeWaiting()
	return k.g.store(ctx, k.session)
}

// store has replicas store a session, which they do at its first event. A receipt for no read is one that changes nothing else.
func (g *Gateway) store(ctx context.Context, session readgate.ID) error {
	receipt := event.New(event.KindDelivered, session, &event.Receipt{RequestID: newRequestID()})
	answer, err := g.Sequencer.Submit(ctx, &sequencer.Op{Events: []event.Event{receipt}}, nil)
	if err == nil && answer.Status == sequencer.Shed {
		return errShed
	}
	return err
}

// answeredInQuarantine has sessions that are known to be stored, with the version of the rules by then. Each quarantine has another.
type answeredInQuarantine struct {
	mu    sync.Mutex
	under recent.Map[readgate.ID, uint64]
}

// A Waiter is a request that has to be told before it waits.
type Waiter interface{ BeforeWait() }

// Remember must come before any answer to a session. In a quarantine it has the session stay pruned once that is lifted, unless
// it is reset: its agent is alive, and may have read what the cluster has lost.
func (g *Gateway) Remember(ctx context.Context, name string, w Waiter) error {
	m := g.Directory.Map()
	if m == nil || !m.Settings.Restored || m.Settings.Awaits != 0 {
		return nil
	}
	session, a := readgate.SessionID(name), &g.answered
	a.mu.Lock()
	version, known := a.under.Get(session)
	a.mu.Unlock()
	if known && version == m.Settings.Rules.Version {
		return nil
	}
	w.BeforeWait()
	if err := g.store(ctx, session); err != nil {
		return refusal(err)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.under.Put(session, m.Settings.Rules.Version)
	return nil
}

// LostBefore returns the floor that the latest loss set, or 0.
func (g *Gateway) LostBefore() readgate.Position { return g.Directory.Map().LostBefore() }
