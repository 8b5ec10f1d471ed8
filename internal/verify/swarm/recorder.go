package swarm

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"

	"readgate/internal/verify/history"
)

const (
	opsPerBatch   = 256
	queuedBatches = 256
)

// A recorder passes ops to a history in batches, from one goroutine. If agents
// wrote to it themselves, each pause of its compressor would hold all of them
// up, and would show in the report as the servers' wait.
type recorder struct {
	history.Header
	excerpt *history.Writer // nil if there is none
	stripes []opStripe
	full    chan []history.Op
	empty   chan []history.Op
	done    chan error
}

type opStripe struct {
	mu  sync.Mutex
	ops []history.Op
}

func newRecorder(w *history.Writer, header history.Header) *recorder {
	r := &recorder{
		Header:  header,
		stripes: make([]opStripe, 4*runtime.GOMAXPROCS(0)),
		full:    make(chan []history.Op, queuedBatches), empty: make(chan []history.Op, queuedBatches), done: make(chan error),
	}
	go func() {
		for batch := range r.full {
			for i := range batch {
				w.Write(&batch[i])
			}
			select {
			case r.empty <- batch[:0]:
			default:
			}
		}
		r.done <- w.Close()
	}()
	return r
}

// record copies op. It waits only if the history's disk is far behind.
func (r *recorder) record(op *history.Op, private bool) {
	if r.excerpt != nil && op.Kind == history.Commit && !private {
		r.excerpt.Write(op)
	}
	kept := *op
	kept.Writes = slices.Clone(op.Writes) // the only part that agents reuse
	s := &r.stripes[rand.IntN(len(r.stripes))]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ops = append(s.ops, kept); len(s.ops) == opsPerBatch {
		r.full <- s.ops
		select {
		case s.ops = <-r.empty:
		default:
			s.ops = nil
		}
	}
}

// close ends the history. All calls of record must have returned.
func (r *recorder) close() error {
	for i := range r.stripes {
		r.full <- r.stripes[i].ops
	}
	close(r.full)
	if r.excerpt != nil {
		return errors.Join(<-r.done, r.excerpt.Close())
	}
	return <-r.done
}
