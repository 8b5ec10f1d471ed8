package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/core/sequencer"
	"readgate/internal/core/session"
	"readgate/internal/replica/route"
	"readgate/internal/storage/paged"
	"readgate/internal/storage/pebbledb"
)

// A quoteFilter chooses among the quotes of purged shards, by the version that is quoted and the position of the purge.
type quoteFilter func(version, purgedAt readgate.Position) bool

// redactSessions has the log redact the sessions that have such a quote, and returns once the replica has applied that. It reports
// whether there were any. It also rids the next checkpoint of the earlier records that quote a purged shard.
func (r redactor) redactSessions(ctx context.Context, isDue quoteFilter) (found bool, _ error) {
	const atOnce = 64
	ids, pages, err := r.findQuoting()
	if err != nil {
		return false, err
	}
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for id := range ids {
		var shards []string
		if err = cmp.Or(ctx.Err(), r.with(func() { shards = r.rewriteSession(id, isDue) })); err != nil {
			break
		} else if shards != nil {
			found = true
			asking.Go(func() error { return r.askToRedact(ctx, id, shards) })
		}
	}
	for _, number := range pages {
		err = cmp.Or(err, r.with(func() { r.pages.sessions.ClearHidden(number) }))
	}
	return found, cmp.Or(asking.Wait(), err)
}

// findQuoting returns the sessions that may quote a purged shard, now or in an earlier record, and the pages that have such records.
func (r redactor) findQuoting() (ids map[readgate.ID]bool, pages []uint64, _ error) {
	ids = map[readgate.ID]bool{}
	look := func(id readgate.ID, record []byte) (quotes bool) {
		var s cachedSession
		if !paged.IsCleared(record) && s.read(bytes.Clone(record), nowhere) == nil { // whoever needs a damaged one reports that
			quotes = r.quoted(&s.State, nil) != nil
			if quotes || s.parts != nil { // whose text is not in its record
				ids[id] = true
			}
		}
		return quotes
	}
	table := &r.pages.sessions
	err := r.scanSaved(pebbledb.Span{Lower: table.PageKey(0), Upper: table.PageKey(math.MaxUint64), Visit: func(key, page []byte) bool {
		quotes := false
		for record := range paged.Page(page).Records() {
			quotes = look(record.ID, record.Value) || quotes
		}
		if quotes {
			pages = append(pages, paged.NumberOf(key))
		}
		return true
	}}, pebbledb.Span{Lower: r.key(sessions), Upper: r.key(sessions + 1), Visit: func(key, record []byte) bool {
		look(readgate.ID(key[2:]), record)
		return true
	}})
	return ids, pages, err
}

// scanSaved makes a checkpoint, and scans the database without the replica's lock.
func (r redactor) scanSaved(spans ...pebbledb.Span) error {
	if r.store.checkpoint(r.replica) == 0 || r.with(func() { r.readers.Add(1) }) != nil {
		return route.ErrNotHere
	}
	defer r.readers.Done()
	err := pebbledb.ScanTogether(r.store.db, spans...)
	if errors.Is(err, pebbledb.ErrDamaged) {
		r.store.Env.Fatal(err)
	}
	return err
}

// quoted returns the purged shards of which a state has a quote. isDue may be nil.
func (r redactor) quoted(s *session.State, isDue quoteFilter) []string {
	shards := map[string]bool{}
	session.Quotes(s, func(shard string, version readgate.Position) {
		if at := r.purgedAt(shard); at != 0 && (isDue == nil || isDue(version, at)) {
			shards[strings.Clone(shard)] = true
		}
	})
	return slices.Sorted(maps.Keys(shards))
}

// rewriteSession saves a session whole, so that no part keeps an event that it has got over. It returns the shards that it still quotes.
func (r redactor) rewriteSession(id readgate.ID, isDue quoteFilter) []string {
	s := r.session(id, false)
	shards := r.quoted(&s.State, isDue)
	if s.parts != nil {
		s.parts.rewrite = true
	}
	if s.place != nowhere {
		*r.sessions.put(id) = s
		r.saveSession(id, s)
	}
	r.keepOrUnload(id, s)
	return shards
}

func (r redactor) askToRedact(ctx context.Context, id readgate.ID, shards []string) error {
	redaction := event.Glimpse{Redacts: true, Version: r.store.Directory.Version()}
	for _, shard := range shards {
		redaction.Shown = append(redaction.Shown, event.Fact{Subject: readgate.Subject{Name: shard}})
	}
	answer, err := r.store.Sequencer.Submit(ctx, &sequencer.Op{Events: []event.Event{event.New(event.KindGlimpse, id, &redaction)}}, nil)
	if err != nil {
		return err
	} else if answer.Status != sequencer.Placed {
		return errors.New("the log is at its budget")
	}
	if r.store.applied.Await(ctx, uint64(answer.Position), applyPatience); r.position() < answer.Position {
		return route.ErrBehind
	}
	return nil
}
