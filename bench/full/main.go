//go:build linux && amd64

// Full is a flat prototype with the features that a product needs, each behind a switch so that it can be priced.
//
// A node is some loops, which own the agents' connections, and one core goroutine, which owns etcd's Raft, the log and the
// state. A tick's requests go from a loop to the leader as one buffer, and come back as one array of results.
// No request has a goroutine, a context, a timer or a lock of its own.
//
// By default the verdict is made when the log is applied (state.go). With -claims it is made as in the product: by the gateway
// (gateway.go), whose claims the product's sequencer tests (leader.go), and replicas of partitions only follow (replica.go).
//
// It is a measurement and no product. It has no recovery, no resubmission after an election, no eviction of sessions, no
// moves of partitions, no roll call, no pipelining or chunked bodies, and none of the API but GET and POST of one shard.
package main

import (
	"encoding/binary"
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	me       = flag.Int("me", 0, "from 0; the first three keep the log")
	port     = flag.Int("port", 16000, "node 0's port for agents")
	dir      = flag.String("dir", "", "for the log")
	tick     = flag.Duration("tick", 2*time.Millisecond, "time between looks at the agents")
	loopsN   = flag.Int("loops", 2, "loops in each node")
	procs    = flag.Int("procs", 0, "GOMAXPROCS; 0 for one more than the loops")
	scope    = flag.String("scope", "commit", "or session")
	tlsFile  = flag.String("tls", "", "a certificate and its key")
	claims   = flag.Bool("claims", false, "the shardable design: the gateway judges, and the leader tests its claims; see gateway.go")
	nodes    = flag.Int("nodes", 3, "with -claims it may be 6, and each partition is then on three")
	window   = flag.Int("window", 3_400_000, "the size of the leader's windows")
	cached   = flag.Int("cached", 8192, "bodies of other nodes' partitions that each loop keeps")
	keepOpen = flag.Bool("keep-open", false, "a session that has used only one connection lately proves a fetch by its next request")
	huge     = flag.Bool("huge", false, "the heap has huge pages, as the product's has")
	apart    = flag.Bool("apart", false, "on three nodes, the log is applied by a goroutine of its own; give it a -procs of two more than the loops")
	sockets  = flag.Bool("sockets", false, "node 1 uses Reno, and node 2 a fixed send buffer")
	always   = flag.Uint64("features", 0, "features that are on, besides those in the first 8 bytes of the file $KNOBS")
	le       = binary.LittleEndian
	switches = new(atomic.Uint64)
	answered = new(atomic.Uint64)
)

// The features.
const (
	strictHTTP  = 1 << iota // checks of every header and name, Host, tokens, admission, metrics, all the answer's headers
	dating                  // the kernel's time of arrival, and a look for hang-ups before every 16 answers
	proof                   // rule 4: Connection: close, events of delivery, and sent sets
	durable                 // keys' outcomes, the record of commits, and checkpoints of sessions and heads in Pebble
	pageCache               // the log goes through the page cache, and not by O_DIRECT
	growingLog              // and into a new file, and not into one that is used again
	sentByEvent             // every fetch has an event of delivery
	realRules               // the product's package session is given every event too; see rules.go
)

func features() uint8 { return uint8(*always | switches.Load()) }

func main() {
	flag.Parse()
	if slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); slack < 1e6 { // as the product does, or Go's monitor wakes every 20 µs
		runtime.LockOSThread()
		check(unix.Prctl(unix.PR_SET_TIMERSLACK, 2e6, 0, 0, 0))
		check(unix.Exec(os.Args[0], os.Args, os.Environ()))
	}
	time.AfterFunc(10*time.Minute, func() { os.Exit(1) })
	if runtime.GOMAXPROCS(*loopsN + 1); *procs > 0 {
		runtime.GOMAXPROCS(*procs)
	}
	if f, err := os.OpenFile(os.Getenv("KNOBS"), os.O_RDWR, 0); err == nil {
		b := must(unix.Mmap(int(f.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
		switches, answered = (*atomic.Uint64)(unsafe.Pointer(&b[0])), (*atomic.Uint64)(unsafe.Pointer(&b[512+*me*64]))
	}
	if *huge {
		preferHugeHeap()
	}
	ballast := make([]byte, 128<<20) // so that it collects about as often as a node does
	n := newNode()
	for i := range *loopsN {
		n.loops = append(n.loops, newLoop(n, i))
	}
	for _, l := range n.loops {
		go l.run()
	}
	go n.beat()
	if *claims {
		go n.serveBodies()
		go report()
	}
	if *apart {
		go n.applyApart()
	}
	close(n.started)
	n.run()
	runtime.KeepAlive(ballast)
}

// preferHugeHeap is the product's function of that name. The advice stays with whatever later takes these objects' place.
func preferHugeHeap() {
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	objects := make([][]byte, 128)
	for i := range objects {
		objects[i] = make([]byte, 16<<20)
		check(unix.Madvise(objects[i], unix.MADV_HUGEPAGE))
	}
	runtime.KeepAlive(objects)
}

// beat wakes the loops at whole multiples of the tick on the wall clock.
func (n *node) beat() {
	fd := must(unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK))
	first := time.Now().Truncate(*tick).Add(*tick)
	check(unix.TimerfdSettime(fd, unix.TFD_TIMER_ABSTIME, &unix.ItimerSpec{Interval: unix.NsecToTimespec(int64(*tick)), Value: unix.NsecToTimespec(first.UnixNano())}, nil))
	timer, count := os.NewFile(uintptr(fd), "beat"), make([]byte, 8)
	for last := first; ; {
		must(timer.Read(count))
		if *me < 3 && time.Since(last) > 50*time.Millisecond {
			last = time.Now()
			n.inbox <- input{kind: raftTick}
		}
		if n.leader.Load() == int32(*me) && n.gathering.Load() {
			n.inbox <- input{kind: lateBeat}
		}
		for _, l := range n.loops {
			if !l.due.Swap(true) {
				l.inbox <- nil
			}
		}
	}
}

func must[T any](v T, err error) T { check(err); return v }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func offHeap[T any](n int) []T {
	b := must(unix.Mmap(-1, 0, n*int(unsafe.Sizeof(*new(T))), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	check(unix.Madvise(b, unix.MADV_HUGEPAGE))
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), n)
}

func raw[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }

//go:noescape
func prefetch(p unsafe.Pointer)
