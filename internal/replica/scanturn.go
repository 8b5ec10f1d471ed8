package replica

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"readgate/internal/base/grep"
	"readgate/internal/base/pure"
)

// A scan may want a core for seconds, and Go would let it keep one for 10 ms at a time. So all of a node's scans
// take short turns on half of the cores that the node is using. Requests find the others free.
const (
	scanTurnLength = 250 * time.Microsecond
	// allScanCores is the weight of that half, whose number changes with the load.
	allScanCores = 1 << 16
	// A scan of so many shards is worth more cores.
	minLongScan = 512
	// maxShardWork uses up a scan's time. A pattern that is so slow would outlast the call, and be asked again and again.
	maxShardWork = 500 * time.Millisecond
)

var errTooMuchWork = errors.New("a scan has used up its time")

// A scanTurn paces one scan.
type scanTurn struct {
	ctx           context.Context
	cores         *semaphore.Weighted
	maxWork, work time.Duration

	weight int64 // that it holds
	began  time.Time
	err    error
}

// goOn returns when the scan may do a little more.
func (t *scanTurn) goOn() error {
	if t.err != nil || t.weight > 0 && time.Since(t.began) < scanTurnLength {
		return t.err
	}
	if t.end() >= t.maxWork {
		t.err = errTooMuchWork
		return t.err
	}
	if t.work > 0 {
		runtime.Gosched()
	}
	weight := allScanCores / int64(max(1, runtime.GOMAXPROCS(0)/2))
	if t.err = t.cores.Acquire(t.ctx, weight); t.err == nil {
		t.weight, t.began = weight, time.Now()
	}
	return t.err
}

// end gives up the core, and returns the time that the scan has had one.
func (t *scanTurn) end() time.Duration {
	// No step takes this long, unless the node stands still. That must not have a search refused as too slow.
	const longestTurn = 50 * time.Millisecond
	if t.weight > 0 {
		t.cores.Release(t.weight)
		t.weight, t.work = 0, t.work+min(time.Since(t.began), longestTurn)
	}
	return t.work
}

// Select returns the first names that a search selects, up to a limit, and the time that this took. If that has reached maxWork they are incomplete.
// A long glob takes milliseconds for each name, so it is paced like a scan.
func (s *Store) Select(ctx context.Context, search *grep.Search, names []string, limit int, maxWork time.Duration) (selected []string, work time.Duration, err error) {
	turn := scanTurn{ctx: ctx, cores: s.scanCores, maxWork: maxWork}
	err = pure.Do(func() {
		for i := 0; i < len(names) && len(selected) < limit && (search.Glob == "" || turn.goOn() == nil); i++ {
			if search.Selects(names[i]) {
				selected = append(selected, names[i])
			}
		}
	})
	if err == nil && !errors.Is(turn.err, errTooMuchWork) {
		err = turn.err
	}
	return selected, turn.end(), err
}

// InTurn does a search's other work on one of the cores that scans share. A node that may have to wait for its peers holds none meanwhile.
func (s *Store) InTurn(ctx context.Context, work func() error) error {
	turn := scanTurn{ctx: ctx, cores: s.scanCores, maxWork: scanTurnLength}
	defer turn.end()
	if s.HoldsAll() && turn.goOn() != nil {
		return turn.err
	}
	return work()
}
