package access

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"readgate"
)

// An agent must keep its epoch for as long as it remembers anything: in another its session would be empty.
// So a holder's epoch changes only on an operator's word that its agents have stopped.
//
// Every holder is in the common epoch, which starts as 0, unless an operator has begun one for it. See register.go too.

// epochs is the part of the table that says which holders are in which.
type epochs struct {
	Common readgate.Epoch `json:"common,omitempty"`
	Own    []ownEpoch     `json:"own,omitempty"`
	// Last is the highest so far. Those up to it that are not in use are retired.
	Last readgate.Epoch `json:"last,omitempty"`
}

type ownEpoch struct {
	Number  readgate.Epoch `json:"number"`
	Holders []string       `json:"holders"`
}

func (e *epochs) IsZero() bool { return e.Last == 0 }

// own returns the epoch that has been begun for a holder, or nil.
func (e *epochs) own(holder string) *ownEpoch {
	if i := slices.IndexFunc(e.Own, func(o ownEpoch) bool { return slices.Contains(o.Holders, holder) }); i >= 0 {
		return &e.Own[i]
	}
	return nil
}

func (e *epochs) of(holder string) readgate.Epoch {
	if own := e.own(holder); own != nil {
		return own.Number
	}
	return e.Common
}

// inUse returns where an epoch's number is kept, or nil unless it is in use.
func (e *epochs) inUse(epoch readgate.Epoch) *readgate.Epoch {
	for i := range e.Own {
		if e.Own[i].Number == epoch {
			return &e.Own[i].Number
		}
	}
	if e.Common == epoch {
		return &e.Common
	}
	return nil
}

// An Epoch describes one that is in use.
type Epoch struct {
	Number readgate.Epoch `json:"number"`
	// Common is set for the epoch of every holder that has no other.
	Common bool `json:"common,omitempty"`
	// Holders are those that it was begun for, or those that are known to have had tokens in the common epoch.
	Holders []string `json:"holders"`
	Tokens  int      `json:"tokens"`
}

func (t *table) describeEpochs() []Epoch {
	all := []Epoch{{Number: t.Epochs.Common, Common: true, Holders: []string{}}}
	if t.Register != nil {
		all[0].Holders = append(all[0].Holders, t.Register.Holders...)
	}
	for _, own := range t.Epochs.Own {
		all = append(all, Epoch{Number: own.Number, Holders: own.Holders})
	}
	for i := range all {
		described := &all[i]
		for _, e := range t.Entries {
			if e.Epoch != described.Number {
				continue
			}
			if described.Tokens++; described.Common {
				described.Holders = append(described.Holders, e.Holder)
			}
		}
		slices.Sort(described.Holders)
		described.Holders = slices.Compact(described.Holders)
	}
	return all
}

// Epochs returns those that are in use, the common one first.
func (s *Store) Epochs(ctx context.Context) ([]Epoch, error) {
	t, err := s.decodeLatest(ctx)
	if err != nil {
		return nil, err
	}
	return t.describeEpochs(), nil
}

func cannot(format string, args ...any) error {
	return &readgate.Refusal{Code: readgate.PreconditionFailed, Detail: fmt.Sprintf(format, args...)}
}

var errNoEpochLeft = cannot("All %d epochs have been used, so nothing was changed: found a new cluster, and import the shards.", math.MaxUint16)

// BeginEpoch gives some valid holders that have no token an epoch of their own. If they share one already, it returns that.
// Unless their agents have stopped, it takes only holders that are known to have had no token before.
func (s *Store) BeginEpoch(ctx context.Context, holders []string, agentsHaveStopped bool) (epoch readgate.Epoch, err error) {
	holders = slices.Compact(slices.Sorted(slices.Values(holders)))
	var begun readgate.Epoch
	if err := s.update(ctx, func(d *draft) (err error) {
		begun, err = d.beginEpoch(holders, agentsHaveStopped)
		return err
	}); err != nil {
		return 0, err
	}
	return begun, nil
}

func (d *draft) beginEpoch(holders []string, agentsHaveStopped bool) (readgate.Epoch, error) {
	if own := d.Epochs.own(holders[0]); own != nil && slices.Equal(own.Holders, holders) {
		return own.Number, nil
	}
	for _, holder := range holders {
		if holder == firstHolder || d.Epochs.own(holder) != nil || slices.ContainsFunc(d.Entries, func(e entry) bool { return e.Holder == holder }) {
			return 0, cannot("No epoch was begun, since %q is in epoch %d, and its agents would lose their reads: choose a new name for the holder.", holder, d.Epochs.of(holder))
		}
		if !agentsHaveStopped && !d.isNew && !d.Register.rulesOut(holder) {
			return 0, cannot("No epoch was begun, since %q may have had a token, and its agents would lose their reads and keys: if none of them is running, or the name is new, add --agents-have-stopped.", holder)
		}
	}
	if d.Epochs.Last == math.MaxUint16 {
		return 0, errNoEpochLeft
	}
	own := ownEpoch{d.Epochs.Last + 1, holders}
	if err := d.makeRoomFor(own); err != nil {
		return 0, err
	}
	d.Epochs.Own, d.Epochs.Last = append(d.Epochs.Own, own), own.Number
	if d.Register != nil {
		d.Register.Holders = slices.DeleteFunc(d.Register.Holders, func(holder string) bool { return slices.Contains(holders, holder) })
	}
	return own.Number, nil
}

// RetireEpoch withdraws all of an epoch's tokens, and returns once no node honours any. Its holders move to a new epoch.
// It may be called again for an epoch that is retired.
func (s *Store) RetireEpoch(ctx context.Context, epoch readgate.Epoch) error {
	switch by := GrantOf(ctx); {
	case by == nil || by.IsFirst():
	case by.source.store == nil && epoch == 0:
		return cannot("Epoch 0 was not retired, since no agent without a token could ever commit again: give the agents tokens, and send this with the first admin token.")
	case by.source.store != nil && by.Epoch == epoch:
		return cannot("A token cannot retire its own epoch, or no admin might be left: send this with the first admin token, or one of another epoch.")
	}
	if err := s.update(ctx, func(d *draft) error { return d.retireEpoch(epoch) }); err != nil {
		return err
	}
	return s.spread(ctx)
}

func (d *draft) retireEpoch(epoch readgate.Epoch) error {
	number := d.Epochs.inUse(epoch)
	switch {
	case epoch > d.Epochs.Last:
		return cannot("There is no epoch %d: take a number from the list of epochs.", epoch)
	case number == nil:
		return nil
	case d.Epochs.Last == math.MaxUint16:
		return errNoEpochLeft
	}
	if epoch == d.Epochs.Common && d.Register != nil {
		d.Register = &register{Whole: true}
	}
	d.Epochs.Last++
	*number, d.orders = d.Epochs.Last, true
	d.Entries = slices.DeleteFunc(d.Entries, func(e entry) bool {
		if e.Epoch == epoch {
			d.end(e)
		}
		return e.Epoch == epoch
	})
	return nil
}

// HolderIn returns the holder in a session's name that is spelt holder/name, with no epoch.
func HolderIn(session string) (holder string, ok bool) {
	holder, _, owned := strings.Cut(session, "/")
	return holder, owned && readgate.IsHolder(holder)
}

// FullName returns the cluster's name for a session that an admin calls holder/name: the one in the holder's present epoch.
func (s *Store) FullName(ctx context.Context, session string) (string, error) {
	holder, ok := HolderIn(session)
	if !ok || holder == firstHolder {
		return readgate.WithoutFirstEpoch(session), nil
	}
	err := s.fetchFrom(ctx, time.Now())
	return readgate.Owner(holder, s.cache.Load().epochs.of(holder)) + session[len(holder):], err
}

// HasHadEpochs reports whether any session can have been outside epoch 0 before the call.
func (s *Store) HasHadEpochs(ctx context.Context) (_ bool, err error) {
	if s.cache.Load().epochs.Last == 0 {
		err = s.fetchFrom(ctx, time.Now())
	}
	return s.cache.Load().epochs.Last != 0, err
}
