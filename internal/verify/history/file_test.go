package history

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"sync"
	"testing"
	"time"

	"readgate"
	"readgate/internal/net/wire"
)

var (
	header = Header{Scope: readgate.ScopeCommit, ClockUncertainty: time.Millisecond, Declared: []Declared{{Prefix: "a", Kind: DeclaredList, ID: "T1"}}}
	sample = []Op{
		{Kind: Get, Session: "ann", StartNanos: 1, EndNanos: 2, Status: 200, Shard: "a", Version: 7, Content: Sum([]byte("x")), Text: "x"},
		{Kind: Head, Session: "ann", StartNanos: 3, EndNanos: 4, Status: 404, Code: "not_found", Shard: "b"},
		{Kind: List, Session: "ann", Status: 200, Shard: "d/", Cursor: "d/a", More: true, Shards: []string{"d/b"}},
		{
			Kind: Commit, Session: "ann", Status: 409, Code: "stale_read", Key: "k", Replayed: true,
			Writes: []Write{{Shard: "a", After: Sum(nil)}, {Shard: "b", Delete: true}},
			Stale:  []Stale{{Shard: "d/", Listing: true, Read: 1, Current: 9}},
		},
		{Kind: Copy, Session: "kid", Status: 200, Handoff: &Handoff{From: "ann", Names: []string{"a"}, Pruned: true}},
		{Kind: Commit, Session: "ann", Status: 409, Recovery: Recovery{Asks: true, Echo: "e", Receipt: "r", Shown: []Shown{{Shard: "a", Version: 9, Absent: true}, {Shard: "b", Text: "y"}}}},
		{Kind: Commit, Session: "ann", Status: 409, Recovery: Recovery{Receipt: "unasked", Shown: []Shown{{Shard: "a", Version: 9}}}},
		{Kind: Reset, Session: "ann", Key: "r", StartNanos: 9, EndNanos: 12, NotBeforeNanos: 5},
		{Kind: Get, Session: "ann", Status: 200, Shard: "a", Part: Question{Section, "Risks"}, Version: 7, Content: Sum([]byte("x"))},
		{Kind: Commit, Session: "ann", Status: 200, Take: &Take{From: "d/", To: "e/"}, Taken: "e/b", Content: Sum(nil), Position: 8},
		{
			Kind: Commit, Session: "ann", Status: 409, Code: "stale_read",
			Writes: []Write{
				{Shard: "a", Partial: true, Change: &Change{Edits: []Edit{{"x", "y"}}}},
				{Shard: "b", Partial: true, Change: &Change{Add: &Add{Pointer: "/n", Amount: -5, Min: new(int64(0))}}},
			},
			Stale: []Stale{{Shard: "a", Part: Question{Kind: Outline}, Read: 7, Current: 9}},
		},
	}
)

// record writes the sample from each of several goroutines.
func record(t testing.TB, writers int) []byte {
	var file bytes.Buffer
	w, err := NewWriter(&file, header)
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for i := range sample {
				w.Write(&sample[i])
			}
		})
	}
	wg.Wait()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func readAll(file []byte) (Header, []Op, error) {
	r, err := NewReader(bytes.NewReader(file))
	if err != nil {
		return Header{}, nil, err
	}
	var ops []Op
	for {
		var op Op
		switch err := r.Read(&op); {
		case errors.Is(err, io.EOF):
			return r.Header, ops, nil
		case err != nil:
			return r.Header, ops, err
		}
		ops = append(ops, op)
	}
}

func TestRoundTrip(t *testing.T) {
	h, ops, err := readAll(record(t, 1))
	if err != nil || !reflect.DeepEqual(h, header) || !reflect.DeepEqual(ops, sample) {
		t.Fatalf("got %+v, %+v, %v", h, ops, err)
	}
}

func TestConcurrentWritersLoseNothing(t *testing.T) {
	if _, ops, err := readAll(record(t, 50)); err != nil || len(ops) != 50*len(sample) {
		t.Fatalf("got %d ops, %v", len(ops), err)
	}
}

func TestEveryTruncationIsAnError(t *testing.T) {
	file := record(t, 1)
	for n := len(magic); n < len(file); n++ {
		if _, _, err := readAll(file[:n]); err == nil {
			t.Errorf("the first %d of %d bytes passed for a whole history", n, len(file))
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add(record(f, 1))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, _, err := readAll(file); err == nil && !bytes.HasPrefix(file, []byte(magic)) {
			t.Error("read a file of another format")
		}
	})
}

func FuzzOp(f *testing.F) {
	for i := range sample {
		f.Add(wire.Marshal(&sample[i]))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		var op, again Op
		if wire.Unmarshal(record, &op) != nil {
			return
		}
		if err := wire.Unmarshal(wire.Marshal(&op), &again); err != nil || !reflect.DeepEqual(op, again) {
			t.Errorf("%+v came back as %+v, %v", op, again, err)
		}
	})
}
