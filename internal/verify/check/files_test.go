package check_test

import (
	"errors"
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

func writeFile(t testing.TB, h history.Header, ops iter.Seq[history.Op]) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "history"))
	if err != nil {
		t.Fatal(err)
	}
	w, err := history.NewWriter(file, h)
	if err != nil {
		t.Fatal(err)
	}
	for op := range ops {
		w.Write(&op)
	}
	if err := errors.Join(w.Close(), file.Close()); err != nil {
		t.Fatal(err)
	}
	return file.Name()
}

func TestClockUncertaintyExcusesOnlyWhatItMust(t *testing.T) {
	const uncertainty = 100 * time.Nanosecond
	fileOf := func(ops ...history.Op) string {
		return writeFile(t, history.Header{ClockUncertainty: uncertainty}, slices.Values(ops))
	}
	when := func(o op, nanos int64) history.Op {
		o.StartNanos, o.EndNanos = nanos, nanos
		return o.Op
	}
	write, miss := when(put("ann", 1, "x"), 1000), get("bob", "x", 0)
	for name, c := range map[string]struct {
		files []string
		ok    bool
	}{
		"within both bounds": {[]string{fileOf(write), fileOf(when(miss, 1200))}, true},
		"past both bounds":   {[]string{fileOf(write), fileOf(when(miss, 1201))}, false},
		"on the same clock":  {[]string{fileOf(write, when(miss, 1001))}, false},
	} {
		if r, err := check.Files(t.Context(), c.files, check.Options{}); err != nil || r.OK() != c.ok {
			t.Errorf("%s: %v\n%v", name, err, r)
		}
	}
}

func TestTruncatedFileIsNotChecked(t *testing.T) {
	path := writeFile(t, history.Header{}, peak(100, readgate.ScopeCommit))
	if err := os.Truncate(path, 200); err != nil {
		t.Fatal(err)
	}
	if r, err := check.Files(t.Context(), []string{path}, check.Options{}); err == nil {
		t.Errorf("got no error and\n%v", r)
	}
}

// peak yields a correct history shaped like a run at peak load: agents take
// turns, each reading seven shards and then writing one. In scope session they
// take a new name for each task.
func peak(ops int, scope readgate.Scope) iter.Seq[history.Op] {
	const agents, shards, readsPerCommit = 5000, 200_000, 7
	return func(yield func(history.Op) bool) {
		random := rand.New(rand.NewPCG(1, 2))
		name := func(shard int) string { return fmt.Sprintf("docs/%03d/%06d.md", shard%500, shard) }
		versions := make([]readgate.Position, shards)
		reads := make([]map[int]readgate.Position, agents)
		rejected, tasks := make([]bool, agents), make([]int, agents)
		for i := range ops {
			agent, position := random.IntN(agents), readgate.Position(i+1)
			session := fmt.Sprintf("agents.%d.0123456789.%d", agent, tasks[agent])
			var o op
			switch mine := reads[agent]; {
			case rejected[agent]:
				o, reads[agent], rejected[agent] = reset(session), nil, false
			case len(mine) < readsPerCommit:
				shard := random.IntN(shards)
				if mine == nil {
					reads[agent] = map[int]readgate.Position{}
				}
				if _, ok := mine[shard]; !ok {
					reads[agent][shard] = versions[shard]
				}
				o = get(session, name(shard), versions[shard])
			default:
				var target int
				for shard := range mine {
					target = max(target, shard)
				}
				o = put(session, position, name(target)).key(fmt.Sprint("key-", i))
				for shard, read := range mine {
					if read != versions[shard] {
						o = o.stale(name(shard), read, versions[shard])
					}
				}
				if rejected[agent] = o.Stale != nil; !rejected[agent] {
					versions[target], reads[agent] = position, nil
					if scope == readgate.ScopeSession {
						tasks[agent]++
					}
				}
			}
			o.StartNanos = 1_800_000_000e9 + int64(i)*15_000
			o.EndNanos = o.StartNanos + random.Int64N(5e6)
			if !yield(o.Op) {
				return
			}
		}
	}
}

var benchOps = flag.Int("ops", 1_000_000, "ops in the benchmark's history")

func BenchmarkPeak(b *testing.B) {
	for name, scope := range map[string]readgate.Scope{"fixed": readgate.ScopeCommit, "task": readgate.ScopeSession} {
		b.Run(name, func(b *testing.B) {
			path := writeFile(b, history.Header{Scope: scope}, peak(*benchOps, scope))
			for b.Loop() {
				if r, err := check.Files(b.Context(), []string{path}, check.Options{Strict: true}); err != nil || !r.OK() {
					b.Fatal(r, err)
				}
			}
			if info, err := os.Stat(path); err == nil {
				b.ReportMetric(float64(info.Size())/float64(*benchOps), "file-bytes/request")
			}
		})
	}
}

func TestAPartIsCheckedWithTheExcerptsOfAll(t *testing.T) {
	nanos := int64(0)
	next := func(o op) history.Op {
		nanos += 10
		o.StartNanos, o.EndNanos = nanos, nanos+1
		return o.Op
	}
	create, fetch, overwrite := next(put("ann", 1, "x")), next(get("ann", "x", 1)), next(put("bob", 2, "x")) // bob's fetch is in his own history
	fileOf := func(excerpt bool, ops ...history.Op) string {
		return writeFile(t, history.Header{Excerpt: excerpt}, slices.Values(ops))
	}
	for want, last := range map[check.Kind]history.Op{"": next(put("ann", 3, "y").stale("x", 1, 2)), check.StaleAccepted: next(put("ann", 3, "y"))} {
		files := []string{fileOf(false, create, fetch, last), fileOf(true, create, last), fileOf(true, overwrite)}
		r, err := check.Files(t.Context(), files, check.Options{Strict: true})
		if err != nil || r.OK() != (want == "") || want != "" && (r.Found[want] != 1 || len(r.Found) != 1) {
			t.Errorf("want %q, got %v and\n%v", want, err, r)
		}
		for _, wrong := range [][]string{files[1:], {files[2], files[0]}} {
			if _, err := check.Files(t.Context(), wrong, check.Options{}); err == nil {
				t.Error("excerpts were checked with no history before them")
			}
		}
	}
}
