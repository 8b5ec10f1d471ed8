// Package waste ranks shards by the attempts that are lost on them, and says what would save those.
//
// A node counts the rejections that it answers, in bounded memory. It also compares a few losing commits
// a second with the writes that beat them, apart from any request. The advice follows from those counts.
// An accept costs it one look-up, nothing here is durable, and no verdict depends on it.
package waste

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"readgate"
	"readgate/internal/base/wait"
	"readgate/internal/core/cluster"
)

const (
	// Minutes is how many a recent report covers. The last of them has only begun.
	Minutes = 5
	// maxSubjects bounds a table. A full one drops the half with the fewest losses.
	maxSubjects = 1024
	// maxCauses bounds what is counted of one rejection, which may name thousands.
	maxCauses = 64

	// These bound the comparing: for the node, and for one shard.
	samplesPerSecond, sampleBurst, maxSamplesPerMinute = 10, 16, 16
	comparedBytesPerSecond                             = 4 << 20
	compareTimeout                                     = time.Second
)

// A Loss is a commit that was rejected because of other sessions' work, or would have been but for observe mode.
type Loss struct {
	Session  string
	Stale    []readgate.ShownRead // by subject
	Reserved []string             // for other writers
	Writes   []readgate.Write
	// NoTurn is set if a longer hold could have given its session a turn: that has lost twice running, or its hold ran out.
	NoTurn bool
	// Repeat is set if the session's last rejection had named the same read.
	Repeat bool
	// Observed is set if it was applied all the same, under this version of the cluster's rules.
	Observed bool
	Rules    uint64
	// Merges are the cluster's, or nil.
	Merges *cluster.Merges
}

// Versions is the part of a gateway that has shards' old content.
type Versions interface {
	PeekShown(ctx context.Context, shard string, version readgate.Shown) (readgate.ShownDocument, error)
}

// A Ledger is one node's. It is safe for concurrent use.
type Ledger struct {
	versions Versions
	limiter  *rate.Limiter
	samples  chan *sample
	// followers is by owner. It is copied to be changed.
	followers atomic.Pointer[map[string]*follower]

	mu          sync.Mutex
	queuedBytes int // of the samples
	minutes     [Minutes]table
	observed    [1]table
}

// New returns an empty ledger. It has no samples unless it is Run.
func New(versions Versions) *Ledger {
	l := &Ledger{versions: versions, limiter: rate.NewLimiter(samplesPerSecond, sampleBurst), samples: make(chan *sample, sampleBurst)}
	l.followers.Store(&map[string]*follower{})
	return l
}

// A table has the losses of one period, which is a minute or a version of the rules.
type table struct {
	period           uint64
	wasted, mentions int
	holders          map[string]Holder
	subjects         map[Subject]*Counts
}

// of returns the table, emptied if it was of another period.
func (t *table) of(period uint64) *table {
	if t.period != period || t.subjects == nil {
		*t = table{period: period, subjects: map[Subject]*Counts{}, holders: map[string]Holder{}}
	}
	return t
}

func (t *table) counts(s Subject) *Counts {
	c := t.subjects[s]
	if c != nil {
		return c
	}
	if len(t.subjects) == maxSubjects {
		fewestFirst := slices.SortedFunc(maps.Keys(t.subjects), func(a, b Subject) int { return t.subjects[a].Wasted - t.subjects[b].Wasted })
		for _, dropped := range fewestFirst[:maxSubjects/2] {
			delete(t.subjects, dropped)
		}
	}
	s.Name, c = strings.Clone(s.Name), new(Counts)
	t.subjects[s] = c
	return c
}

func minuteOf(t time.Time) uint64 { return uint64(t.Unix() / 60) }

// causes returns the loss's first stale read of each shard or listing. A reserved shard's has no versions.
func (l *Loss) causes(room []readgate.ShownRead) []readgate.ShownRead {
	for i, s := range l.Stale {
		if len(room) < maxCauses && (i == 0 || s.Name != l.Stale[i-1].Name || s.Listing != l.Stale[i-1].Listing) {
			room = append(room, s)
		}
	}
	for _, shard := range l.Reserved[:min(len(l.Reserved), maxCauses-len(room))] {
		room = append(room, readgate.ShownRead{Subject: readgate.Subject{Name: shard}})
	}
	return room
}

// Add counts a loss. It keeps none of its memory.
func (l *Ledger) Add(loss *Loss) {
	causes, now := loss.causes(make([]readgate.ShownRead, 0, 4)), time.Now()
	if len(causes) == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	tables := append(make([]*table, 0, 2), l.minutes[minuteOf(now)%Minutes].of(minuteOf(now)))
	if loss.Observed {
		tables = append(tables, l.observed[0].of(loss.Rules))
	}
	follower := l.follow(loss.Session, minuteOf(now))
	for _, t := range tables {
		if t.wasted, t.mentions = t.wasted+1, t.mentions+len(causes); follower != nil {
			t.addHolder(Holder{Name: follower.name, Wasted: 1, Observed: oneIf(loss.Observed)})
		}
	}
	first := rand.N(len(causes)) // so that the samples do not all go to the first name
	for i := range causes {
		cause := &causes[(first+i)%len(causes)]
		var write *readgate.Write
		if i := slices.IndexFunc(loss.Writes, func(w readgate.Write) bool { return w.Shard == cause.Name }); i >= 0 && !cause.Listing {
			write = &loss.Writes[i]
		}
		one := Counts{Wasted: 1, Alone: oneIf(len(causes) == 1), Carried: oneIf(cause.Carried && write == nil), NoTurn: oneIf(loss.NoTurn && write != nil)}
		if loss.Repeat && one.Carried == 0 {
			one.Repeated, one.Repeater = 1, strings.Clone(readgate.ShowSession(loss.Session))
		}
		var counts [2]*Counts
		for i, t := range tables {
			counts[i] = t.counts(Subject{cause.Name, cause.Listing})
			counts[i].add(&one)
		}
		hasRoom := len(l.samples) < cap(l.samples) && l.queuedBytes+sizeOf(write) <= maxQueuedBytes
		if !loss.Repeat && !cause.Listing && cause.Current != 0 && counts[0].Sampled < maxSamplesPerMinute && hasRoom && l.limiter.AllowN(now, 1) {
			l.queuedBytes += sizeOf(write)
			l.samples <- newSample(cause, write, loss, counts)
		}
	}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Run compares the samples until ctx ends.
func (l *Ledger) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-l.samples:
			limited, cancel := context.WithTimeout(ctx, compareTimeout)
			found, bytes := s.compare(limited, l.versions)
			cancel()
			l.mu.Lock()
			l.queuedBytes -= sizeOf(s.write)
			for _, c := range s.counts {
				if c != nil {
					c.add(&found)
				}
			}
			l.mu.Unlock()
			wait.For(ctx, time.Duration(bytes)*time.Second/comparedBytesPerSecond)
		}
	}
}

// Recent returns the node's losses of the last Minutes. Merge gives them their advice.
func (l *Ledger) Recent() Report {
	l.Tick()
	now := minuteOf(time.Now())
	return l.report(l.minutes[:], func(minute uint64) bool { return now-minute < Minutes })
}

// Observed returns the losses that observe mode has spared the node's agents, under one version of the rules.
func (l *Ledger) Observed(rules uint64) Report {
	return l.report(l.observed[:], func(period uint64) bool { return period == rules })
}

func (l *Ledger) report(tables []table, covers func(period uint64) bool) Report {
	var all Report
	l.mu.Lock()
	for i := range tables {
		if t := &tables[i]; covers(t.period) {
			all.Wasted, all.Mentions, all.Holders = all.Wasted+t.wasted, all.Mentions+t.mentions, slices.AppendSeq(all.Holders, maps.Values(t.holders))
			for subject, counts := range t.subjects {
				all.Shards = append(all.Shards, Shard{Subject: subject, Counts: *counts})
			}
		}
	}
	l.mu.Unlock()
	return rank(maxReported, all)
}
