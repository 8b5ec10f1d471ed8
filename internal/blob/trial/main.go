//go:build linux

// Command trial measures the candidates for the blob store under churn.
package main

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
	"readgate/internal/blob"
)

type store interface {
	Put(blob.ID, []byte, func(error))
	Get(blob.ID) ([]byte, error)
	Delete(blob.ID)
	IDs() []blob.ID
	DiskBytes() int64
	Close() error
}

var (
	kind    = flag.String("store", "segments", "segments, pebble, pebble-by-time, pebble-inline or none")
	dir     = flag.String("dir", "", "where to make the store's directory")
	shards  = flag.Int("shards", 60000, "live blobs")
	rates   = flag.String("rates", "1500:15,10000:6,25000:4", "puts a second:seconds,...")
	profile = flag.String("profile", "", "file for a CPU profile")
	texts   = flag.String("texts", "", "only compare encodings, on the files under this directory")
	probing = flag.Duration("probe", 0, "only append and sync like a log, for this long")
)

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func open(path string) (s store) {
	var err error
	switch *kind {
	case "segments":
		s, err = blob.Open(blob.Options{FS: vfs.Default, Dir: path, Fatal: must})
	case "none":
		s = none{}
	default:
		s, err = openPebble(path, *kind != "pebble-inline", *kind == "pebble-by-time")
	}
	must(err)
	return s
}

// none measures the load generator itself.
type none struct{ store }

func (none) Put(_ blob.ID, _ []byte, done func(error)) { done(nil) }
func (none) Delete(blob.ID)                            {}
func (none) DiskBytes() int64                          { return 0 }

type load struct {
	store
	rng  *rand.Rand
	pool []byte
	born time.Duration
	wg   sync.WaitGroup

	mu        sync.Mutex
	current   []blob.ID
	liveBytes int64
	latencies []time.Duration
	busy      int
}

// body is 2 to 50 KB, 15 KB on average.
func (l *load) body(id blob.ID) []byte {
	u := float64(id.Nonce>>32) / (1 << 32)
	return l.pool[uint32(id.Nonce)%(8<<20):][:2000+int(48000*u*u*(0.25+0.75*u))]
}

// pick sends half of the writes to 1% of the shards.
func (l *load) pick() int {
	if l.rng.IntN(2) == 0 {
		return l.rng.IntN(*shards / 100)
	}
	return l.rng.IntN(*shards)
}

func (l *load) replace(shard int, then func()) {
	l.born++
	id := blob.ID{Shard: readgate.ShardID(strconv.Itoa(shard)), Born: l.born, Nonce: l.rng.Uint64()}
	began := time.Now()
	l.wg.Add(1)
	l.Put(id, l.body(id), func(err error) {
		defer l.wg.Done()
		defer then()
		l.mu.Lock()
		defer l.mu.Unlock()
		if errors.Is(err, blob.ErrBusy) {
			l.busy++
			return
		}
		must(err)
		l.latencies = append(l.latencies, time.Since(began))
		if old := l.current[shard]; old.Born != 0 {
			l.Delete(old)
			l.liveBytes -= int64(len(l.body(old)))
		}
		l.current[shard] = id
		l.liveBytes += int64(len(l.body(id)))
	})
}

func usage() (cpu time.Duration, writtenBytes int64) {
	var r syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &r))
	io, err := os.ReadFile("/proc/self/io")
	must(err)
	var readBytes int64
	_, err = fmt.Sscanf(string(io), "rchar: %d\nwchar: %d", &readBytes, &writtenBytes)
	must(err)
	return time.Duration(r.Utime.Nano() + r.Stime.Nano()), writtenBytes
}

func spread(d []time.Duration) string {
	slices.Sort(d)
	ms := func(i int) float64 { return d[i].Seconds() * 1000 }
	return fmt.Sprintf("%.1f/%.1f/%.0f ms", ms(len(d)/2), ms(len(d)*99/100), ms(len(d)-1))
}

func (l *load) phase(rate, seconds int) {
	var probed bytes.Buffer
	child := exec.Command(os.Args[0], "-dir", *dir, "-probe", fmt.Sprint(seconds, "s"))
	child.Stdout = &probed
	must(child.Start())
	l.latencies, l.busy = make([]time.Duration, 0, rate*seconds), 0
	cpu0, written0 := usage()
	peak := 0.0
	for began, sent, tick := time.Now(), 0, 0; sent < rate*seconds; tick++ {
		time.Sleep(time.Millisecond)
		for due := min(int(time.Since(began).Seconds()*float64(rate)), rate*seconds); sent < due; sent++ {
			l.replace(l.pick(), func() {})
		}
		if tick%200 == 0 {
			disk := l.DiskBytes()
			l.mu.Lock()
			peak = max(peak, float64(disk)/float64(l.liveBytes))
			l.mu.Unlock()
		}
	}
	l.wg.Wait()
	cpu, written := usage()
	must(child.Wait())
	n := int64(len(l.latencies))
	fmt.Printf("%-14s %5d/s  cpu %3d us/put  put %s  busy %d  written %d KB/put  disk peak %.2fx  log sync %s\n",
		*kind, rate, (cpu-cpu0).Microseconds()/n, spread(l.latencies), l.busy, (written-written0)/n/1000, peak, &probed)
}

// probe stands in for the Raft log on the same disk.
func probe() {
	f, err := os.CreateTemp(*dir, "probe")
	must(err)
	var took []time.Duration
	for end := time.Now().Add(*probing); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		began := time.Now()
		_, err := f.Write(make([]byte, 4096))
		must(errors.Join(err, syscall.Fdatasync(int(f.Fd()))))
		took = append(took, time.Since(began))
	}
	must(errors.Join(f.Close(), os.Remove(f.Name())))
	fmt.Print(spread(took))
}

func main() {
	flag.Parse()
	if *texts != "" {
		encodings(*texts)
		return
	}
	if *probing > 0 {
		probe()
		return
	}
	path, err := os.MkdirTemp(*dir, "store")
	must(err)
	defer func() { must(os.RemoveAll(path)) }()
	l := &load{store: open(path), rng: rand.New(rand.NewPCG(rand.Uint64(), 0)), pool: make([]byte, 9<<20), current: make([]blob.ID, *shards)}
	for i := range l.pool {
		l.pool[i] = byte(l.rng.Uint32())
	}
	// Fill the store, then churn until compaction is under way.
	window := make(chan struct{}, 64)
	for n := range *shards * 5 / 2 {
		window <- struct{}{}
		if n >= *shards {
			n = l.pick()
		}
		l.replace(n, func() { <-window })
	}
	l.wg.Wait()
	if *profile != "" {
		f, err := os.Create(*profile)
		must(errors.Join(err, pprof.StartCPUProfile(f)))
	}
	for p := range strings.SplitSeq(*rates, ",") {
		var rate, seconds int
		_, err := fmt.Sscanf(p, "%d:%d", &rate, &seconds)
		must(err)
		l.phase(rate, seconds)
	}
	if pprof.StopCPUProfile(); *kind == "none" {
		return
	}
	must(l.Close())
	began := time.Now()
	l.store = open(path)
	opened := time.Since(began)
	cpu0, _ := usage()
	for _, id := range l.current {
		got, err := l.Get(id)
		if must(err); !bytes.Equal(got, l.body(id)) {
			log.Fatal("wrong bytes")
		}
	}
	cpu, _ := usage()
	fmt.Printf("%-14s live %d MB  open %v  ids %d  get %v\n", *kind, l.liveBytes/1e6, opened.Round(time.Millisecond), len(l.IDs()), (cpu-cpu0)/time.Duration(*shards))
	must(l.Close())
}
