package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"
)

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

// A progress shows a transfer: as a bar on a terminal, and otherwise as a line
// now and then.
type progress struct {
	out      io.Writer
	terminal bool
	began    time.Time

	mu                  sync.Mutex
	stage               string
	shards, totalShards int
	bytes               int64
	shown               time.Time
}

func newProgress(out io.Writer) *progress {
	return &progress{out: out, terminal: isTerminal(out), began: time.Now()}
}

func (p *progress) Begin(stage string, shards int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stage, p.shards, p.totalShards, p.bytes, p.shown = stage, 0, shards, 0, time.Now()
}

func (p *progress) Add(shards int, bytes int64) {
	const barCells = 20
	p.mu.Lock()
	defer p.mu.Unlock()
	p.shards, p.bytes = p.shards+shards, p.bytes+bytes
	if since := time.Since(p.shown); since < 100*time.Millisecond || !p.terminal && since < 2*time.Second {
		return
	}
	p.shown = time.Now()
	percent := min(100, 100*p.shards/max(1, p.totalShards))
	counts := fmt.Sprintf("%3d%%  %s of %s, %s", percent, humanize.Comma(int64(p.shards)), count(p.totalShards, "shard"), size(p.bytes))
	if full := percent * barCells / 100; p.terminal {
		fmt.Fprintf(p.out, "\r%s %s%s %s\x1b[K", p.stage, strings.Repeat("█", full), strings.Repeat("░", barCells-full), counts)
	} else {
		fmt.Fprintln(p.out, p.stage, counts)
	}
}

// end clears the bar, and returns the time taken.
func (p *progress) end() time.Duration {
	if p.terminal {
		fmt.Fprint(p.out, "\r\x1b[K")
	}
	return time.Since(p.began).Round(10 * time.Millisecond)
}
