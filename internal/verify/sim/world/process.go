package world

import (
	"runtime"
	"strings"
	"time"

	"readgate/internal/net/transport"
)

// A process is what the goroutines of one incarnation of a node share. The runtime reads it.
type process = struct {
	// HeldUntilNanos is a Unix time before which none of them wakes.
	HeldUntilNanos int64
	// WallOffsetNanos shifts their wall clock, and not their monotonic one.
	WallOffsetNanos int64
}

// These lead into the edited runtime. They are nil unless command sim built the package.
var (
	// enter moves the goroutine, and those that it starts, to a process, or to none.
	// It returns once that process may run.
	enter func(*process) (old *process)
	// These point to the switches of thresholds.go in command sim.
	soonLarge, alwaysTicks, shortTags, fewKeepers *bool
	singles, reportChanges, listedTags            *int
	room                                          *int64
	// auditsSkips points to the switch of skips.go there.
	auditsSkips *bool
	// seedRuntime restarts all randomness, that of math/rand/v2 included.
	seedRuntime func(uint64)
	// wakeups points to the number of times that a goroutine has gone on after a wait.
	wakeups *int
	// beforeLock points to a function that runs before any mutex is taken.
	beforeLock *func()
	// showsFloor points to whether gateways show the floor in place of older versions; see faults_vouch.go.
	showsFloor *bool
)

// forever is longer than any run.
const forever = 1000 * time.Hour

// stallAtLocks makes production code lose the processor now and then, just before
// it takes a mutex. Otherwise all that lies between two waits would be atomic.
func (w *world) stallAtLocks(probability float64, longest time.Duration) {
	*beforeLock = func() {
		if !chance(probability) {
			return
		}
		var callers [1]uintptr
		runtime.Callers(3, callers[:])
		frame, _ := runtime.CallersFrames(callers[:]).Next()
		// The network is shared, and must not stop with a process.
		if strings.HasPrefix(frame.Function, "readgate/") && !strings.Contains(frame.Function, "memnet") && !strings.Contains(frame.Function, "sim/kernel") {
			time.Sleep(spread(10*time.Microsecond, longest))
			w.stallEnds[w.nanosOf(time.Now())] = true
		}
	}
}

// A socket is a process's end of the network. It keeps the network's goroutines
// out of the process except while they deliver to it.
type socket struct {
	net      transport.Network
	process  *process
	host     *host
	receiver transport.Receiver

	heardNext, labelled bool // see checkLabel
}

func (s *socket) Listen(r transport.Receiver) {
	s.receiver = r
	s.net.Listen(s)
}

func (s *socket) Send(to string, lane transport.Lane, frame []byte) bool {
	defer enter(enter(nil))
	s.checkLabel(frame)
	s.host.sent.count(frame)
	return s.host.drought.loses(to, frame) || s.host.waylays(s.host.name, to, frame, func() { s.net.Send(to, lane, frame) }) || s.net.Send(to, lane, frame)
}

func (s *socket) Flush(to string, lane transport.Lane) <-chan struct{} { return s.net.Flush(to, lane) }
func (s *socket) Pace(gap time.Duration)                               { s.net.Pace(gap) }

func (s *socket) Packets(to string) transport.Packets { return s.net.Packets(to) }

func (s *socket) Close() error {
	defer enter(enter(nil))
	return s.net.Close()
}

func (s *socket) Receive(from string, frame []byte) {
	defer enter(enter(s.process))
	s.receiver.Receive(from, frame)
	s.heardNext = s.heardNext || s.host.ofNextVersion(frame)
}

func (s *socket) Lost(peer string) {
	defer enter(enter(s.process))
	s.receiver.Lost(peer)
}
