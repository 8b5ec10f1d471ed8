// Package xt is scratch: it times a round's stages, and changes between variants by the wall clock.
package xt

import (
	"fmt"
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const Period = 500 * time.Millisecond

var (
	ring     []([8]int64)
	next     atomic.Int64
	variants []map[string]int
	cur      atomic.Pointer[map[string]int]
	Reads    atomic.Int64
)

func P(name string, def int) int {
	if m := cur.Load(); m != nil {
		if v, ok := (*m)[name]; ok {
			return v
		}
	}
	return def
}

func D(name string, def time.Duration) time.Duration {
	return time.Duration(P(name, int(def/time.Microsecond))) * time.Microsecond
}

func Now() int64 { return time.Now().UnixNano() }

func Ev(kind int64, a ...int64) {
	if ring == nil {
		return
	}
	if i := next.Add(1) - 1; int(i) < len(ring) {
		e := &ring[i]
		e[1] = Now()
		copy(e[2:], a)
		e[0] = kind
	}
}

func Start() {
	dir := os.Getenv("XT_DIR")
	if dir == "" {
		return
	}
	f, _ := os.Create(fmt.Sprintf("%s/%d.xt", dir, os.Getpid()))
	const size = 160 << 20
	_ = f.Truncate(size)
	m, _ := syscall.Mmap(int(f.Fd()), 0, size, 3, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	ring = unsafe.Slice((*[8]int64)(unsafe.Pointer(&m[0])), size/64)
	for v := range strings.SplitSeq(os.Getenv("XT"), ";") {
		m := map[string]int{}
		for kv := range strings.SplitSeq(v, ",") {
			k, v, _ := strings.Cut(kv, "=")
			m[k], _ = strconv.Atoi(v)
		}
		variants = append(variants, m)
	}
	go func() {
		slack, slice := 2000, 0
		for {
			time.Sleep(Period - time.Duration(Now())%Period)
			slot := Now() / int64(Period)
			n := int64(len(variants))
			v := (slot + slot/n*(slot/n+1)/2) % n
			cur.Store(&variants[v])
			var ru syscall.Rusage
			_ = syscall.Getrusage(0, &ru)
			Ev(1, v, ru.Utime.Nano()+ru.Stime.Nano(), Reads.Load(), ru.Nvcsw, ru.Nivcsw, int64(runtime.GOMAXPROCS(0)))
			if p := P("procs", 0); p > 0 {
				runtime.GOMAXPROCS(p)
			}
			if s := P("slack", 2000); s != slack || slice != P("slice", 0) {
				slack, slice = s, P("slice", 0)
				ts, _ := os.ReadDir("/proc/self/task")
				var ids []int
				for _, t := range ts {
					id, _ := strconv.Atoi(t.Name())
					ids = append(ids, id)
				}
				for i, id := range ids {
					if _, ok := Pinned.Load(id); !ok {
						Slice(id, slice)
					}
					if i < 0 { // the monitor
						_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", id), []byte(strconv.Itoa(s*1000)), 0)
					}
				}
			}
		}
	}()
}

func Slice(tid, us int) int {
	if tid == 0 {
		tid = syscall.Gettid()
	}
	a := unix.SchedAttr{Size: unix.SizeofSchedAttr, Runtime: uint64(us) * 1000}
	syscall.RawSyscall(unix.SYS_SCHED_SETATTR, uintptr(tid), uintptr(unsafe.Pointer(&a)), 0)
	return tid
}

var Pinned sync.Map

type Pin struct{ tid int }

// Want locks or unlocks the thread, as the variant says.
func (p *Pin) Want(name string) bool {
	want := P(name, 0) > 0
	if want && p.tid == 0 {
		runtime.LockOSThread()
		p.tid = Slice(0, 100)
		Pinned.Store(p.tid, true)
	} else if !want && p.tid != 0 {
		Pinned.Delete(p.tid)
		Slice(0, P("slice", 0))
		p.tid = 0
		runtime.UnlockOSThread()
	}
	return want
}

func Wait(w *uint32, old uint32) {
	ts := unix.Timespec{Nsec: 50e6}
	syscall.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(w)), 128, uintptr(old), uintptr(unsafe.Pointer(&ts)), 0, 0)
}

func Wake(w *uint32) {
	atomic.AddUint32(w, 1)
	syscall.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(w)), 129, 1, 0, 0, 0)
}

func Poll(fd int) {
	unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 50)
}
