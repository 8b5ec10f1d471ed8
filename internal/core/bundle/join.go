package bundle

import (
	"bytes"
	"errors"

	"readgate"
	"readgate/internal/base/prefetch"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
)

// Errors of joining.
var (
	// ErrStored means that an entry names a bundle, and so cannot be joined by itself.
	ErrStored = errors.New("the log's entry names a bundle that it does not carry")
	// ErrMismatch means that the sequencer ruled on claims which are not those of the payloads.
	ErrMismatch = errors.New("a bundle does not fit its rulings")
)

// Join returns the batch of an entry that carries all its bundles.
func Join(data []byte) ([]byte, error) {
	batch, rest, err := JoinCarried(data)
	if len(rest) > 0 {
		return nil, ErrStored
	}
	return batch, err
}

// JoinCarried returns an entry's batch as far as the first bundle that it only names, and the bundles from that one on.
func JoinCarried(data []byte) (start []byte, rest []Ruled, err error) {
	if !bytes.HasPrefix(data, prefix) {
		return data, nil, nil
	}
	e, err := Open(data)
	if err != nil {
		return nil, nil, err
	}
	batch := wire.Writer(make([]byte, 0, len(data)+len(data)/8))
	e.Header.Fields(&batch)
	for i := range e.SentSets {
		sentSet := event.New(event.KindSentSet, readgate.ID{}, &e.SentSets[i])
		sentSet.Fields(&batch)
	}
	for rest = e.Bundles; len(rest) > 0 && rest[0].Name == nil; rest = rest[1:] {
		if err := rest[0].Join(rest[0].Carried, e.Partitions, func(next *event.Event) { next.Fields(&batch) }); err != nil {
			return nil, nil, err
		}
	}
	return batch.Buffer(), rest, nil
}

// Join calls visit for each event that the rulings make of a bundle, in order. After an error, those events are void.
//
// It checks that there is one ruling for each payload, and that the events write just what the sequencer took them to.
// A write that its window had not seen would let a stale commit through.
func (r *Ruled) Join(bundle []byte, partitions int, visit func(*event.Event)) error {
	payloads, rulings, writes := wire.Reader(bundle), wire.Reader(r.rulings), wire.Reader(r.writes)
	var p Payload
	var ruling Ruling
	var events []event.Event
	var err error
	at := r.After
	prefetch.Slice(bundle) // each payload says where the next begins, so they would come from memory one by one
	for len(payloads.Buffer()) > 0 {
		p.Fields(&payloads)
		if ruling.fields(&rulings, at); !ruling.Placed {
			continue
		}
		at++
		if events, err = p.Place(&ruling, at, events); err != nil {
			return ErrMismatch
		}
		for i := range events {
			e := &events[i]
			tag := TagOf(e.Owner)
			if e.Kind.Writes() {
				var w write
				if w.fields(&writes, r.After); w != (write{tag, at}) {
					return ErrMismatch
				}
			}
			e.Partition = tag.Partition(partitions)
			visit(e)
		}
	}
	if at != r.Through || payloads.Finish() != nil || rulings.Finish() != nil || writes.Finish() != nil {
		return ErrMismatch
	}
	return nil
}
