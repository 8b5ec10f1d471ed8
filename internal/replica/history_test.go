package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"pgregory.net/rapid"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/event"
	"readgate/internal/net/wire"
	"readgate/internal/storage/pebbledb"
)

// A library writes to three shards, and knows all their versions.
type library struct {
	*loneStore
	header   event.Header
	versions [3][]libraryVersion
}

type libraryVersion struct {
	at   readgate.Position
	form event.Form
}

func (l *library) write(shard int, form event.Form) {
	l.header.Position, l.header.Time = l.header.Position+1, l.header.Time+timing.MinHistoryAge
	rev := &event.Revision{Shard: fmt.Sprint(shard), Form: form, Data: fmt.Append(nil, l.header.Position)}
	if all := l.versions[shard]; form == event.Delta && (all == nil || all[len(all)-1].form == event.Deleted) {
		rev.Form = event.Inline
	} else if form == event.Delta {
		rev.Base = all[len(all)-1].at
	}
	l.happen(&l.header, event.New(event.KindRevision, readgate.ShardID(rev.Shard), rev))
	l.versions[shard] = append(l.versions[shard], libraryVersion{l.header.Position, rev.Form})
}

func (l *library) collect() {
	l.checkpoint(l.replica())
	l.holds.inTouch = time.Now().Add(time.Hour)
	l.must(l.trimHistory(context.Background()))
	l.replica().dropRevisionPages()
	l.checkpoint(l.replica())
}

// check holds every answer to the versions that were current at the replica's horizon or later.
func (l *library) check(snapshotAt readgate.Position) {
	r, horizonAt := l.replica(), new(trimmed)
	l.must(r.with(func() { r.get(r.key(trimmedTo), horizonAt) }))
	stood := map[string]readgate.Position{}
	for shard, all := range l.versions {
		id, firstKept := readgate.ShardID(fmt.Sprint(shard)), 0
		var want, got []readgate.Position
		for i, v := range all {
			if v.form != event.Delta && v.at <= horizonAt.Position {
				firstKept = i
			}
			if v.at <= snapshotAt {
				stood[fmt.Sprint(shard)] = v.at
			}
		}
		for i, v := range all {
			content, err := (&contentQuery{ContentRequest: ContentRequest{Shard: id, Want: v.at}}).answer(r)
			if i < firstKept {
				if !errors.Is(err, ErrGone) {
					l.t.Fatalf("version %d was trimmed, and gives %v", v.at, err)
				}
				continue
			}
			l.must(err)
			if last := append([][]byte{content.Base}, content.Deltas...)[len(content.Deltas)]; v.form != event.Deleted && string(last) != fmt.Sprint(v.at) {
				l.t.Fatalf("version %d has %q", v.at, last)
			}
			want = append(want, v.at)
		}
		changes, err := (&historyQuery{shard: id, limit: maxHistory}).answer(r)
		l.must(err)
		for _, change := range slices.Backward(*changes) {
			got = append(got, change.Version)
		}
		if !slices.Equal(got, want) {
			l.t.Fatalf("shard %d has the history %v, not %v", shard, got, want)
		}
	}
	page, err := (&snapshotQuery{pageQuery{target: target{atLeast: snapshotAt}}}).answer(r)
	if snapshotAt < horizonAt.Position && errors.Is(err, ErrGone) {
		return
	}
	l.must(err)
	if len(page.Entries) != len(stood) || slices.ContainsFunc(page.Entries, func(e Entry) bool { return stood[e.Shard] != e.Version }) {
		l.t.Fatalf("at %d it shows %v, not %v", snapshotAt, page.Entries, stood)
	}
}

func TestEveryKeptVersionIsFoundWhereverItIsStored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		memoryBytes := rapid.SampledFrom([]int64{1 << 10, 512 << 10}).Draw(t, "memory")
		l := &library{loneStore: newStoreOf(t, 1, Budgets{MemoryBytes: memoryBytes, DatabaseBytes: 64 << 10, HistoryBytes: 40})}
		defer func() { l.must(l.Close()) }()
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for range rapid.IntRange(1, 8).Draw(t, "writes") {
					l.write(rapid.IntRange(0, 2).Draw(t, "shard"), rapid.SampledFrom([]event.Form{event.Inline, event.Delta, event.Deleted}).Draw(t, "form"))
				}
			},
			"save":    func(*rapid.T) { l.checkpoint(l.replica()) },
			"collect": func(*rapid.T) { l.collect() },
			"restart": func(*rapid.T) {
				if l.header.Position%4 == 0 { // it is slow
					l.must(l.Close())
					l.open()
					l.warm(l.replica())
				}
			},
			"ask": func(t *rapid.T) {
				l.check(readgate.Position(rapid.Uint64Range(0, uint64(l.header.Position)).Draw(t, "at")))
			},
		})
		l.checkpoint(l.replica())
		r := l.replica()
		if r.dropRevisionPages(); r.pages.revisions.Bytes() > 2*r.at.revisionBytes+l.HistoryBytes {
			t.Fatalf("its pages take %d bytes, to keep %d", r.pages.revisions.Bytes(), r.at.revisionBytes)
		}
	})
}

// Before format 7 all revisions were in their table, and an old chain could be found only by its end.
func TestAnOldFormatsHistoryIsKeptAndTrimmed(t *testing.T) {
	l := &library{loneStore: newStoreOf(t, 1, Budgets{MemoryBytes: 1 << 20, DatabaseBytes: 4 << 20, HistoryBytes: 1})}
	defer func() { l.must(l.Close()) }()
	r, id := l.replica(), readgate.ShardID("0")
	set := func(key []byte, numbers ...byte) { l.must(l.db.Set(key, numbers, pebble.NoSync)) }
	for at, form := range []event.Form{event.Inline, event.Delta, event.Inline, event.Delta} {
		rev := Revision{Revision: event.Revision{Shard: "0", Form: form, Data: fmt.Append(nil, at+1), Base: readgate.Position(at)}}
		set(r.revisionKey(id, readgate.Position(at+1)), wire.Marshal(&rev)...)
		l.versions[0] = append(l.versions[0], libraryVersion{readgate.Position(at + 1), form})
	}
	const size, links = 10, 2
	set(append(binary.BigEndian.AppendUint64(r.key(superseded), 3), id[:]...), 0, size, links, 1, 2, 0)
	set(r.idKey(heads, id), 4, 1, 0, size, links, 3, 4)
	set(r.key(checkpoints), 9, 4, 0, 0, size)
	l.header.Position = 4
	for range 2 { // the first start ends before a checkpoint
		l.withdraw(l.replica())
		l.must(l.Close())
		l.open()
		l.check(2)
	}
	l.write(0, event.Delta)
	l.write(0, event.Inline)
	l.must(l.Close())
	l.open()
	l.check(4)
	l.write(0, event.Delta)
	l.collect()
	l.check(7)
	l.must(pebbledb.Scan(l.db, r.key(revisions), r.key(revisions+1), func(key, _ []byte) bool {
		if versionOf(key) < 6 {
			t.Errorf("version %d is left", versionOf(key))
		}
		return true
	}))
}
