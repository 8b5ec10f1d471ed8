package edge

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
)

// A loop owns some connections, and serves all their batches on one goroutine. This is an experiment.
type loop struct{ batches chan *batch }

var (
	loopCount, _ = strconv.Atoi(os.Getenv("LOOPS"))
	lockThreads  = os.Getenv("LOCK") != ""
	connsSoFar   atomic.Int64
)

func (s *Server) startLoops() {
	for range loopCount {
		l := &loop{make(chan *batch, 1<<16)}
		s.loops = append(s.loops, l)
		go l.run()
	}
}

// run ends when a request has taken its goroutine.
func (l *loop) run() {
	if lockThreads {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
	}
	for kept := new(true); *kept; {
		b := <-l.batches
		b.keepsLoop = kept
		b.Serve()
	}
}

func (b *batch) start() {
	if b.keepsLoop = nil; b.loop != nil {
		b.loop.batches <- b
	} else {
		b.server.workers.Run(b)
	}
}

// leaveLoop comes before the batch blocks.
func (b *batch) leaveLoop() {
	if b.keepsLoop != nil {
		*b.keepsLoop, b.keepsLoop = false, nil
		go b.loop.run()
	}
}
