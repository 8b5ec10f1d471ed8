// Package knob switches all nodes between variants four times a second, and counts what each costs. It is for one experiment.
package knob

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
)

// Variant is the present one.
var Variant atomic.Int64

var requests, micros atomic.Int64

// Count notes an answer.
func Count(took time.Duration) {
	requests.Add(1)
	micros.Add(took.Microseconds())
}

func totals() [3]int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return [...]int64{(usage.Utime.Nano() + usage.Stime.Nano()) / 1000, requests.Load(), micros.Load()}
}

// Run switches for ever, if the environment asks for it.
func Run() {
	const slot = 250 * time.Millisecond
	variants, _ := strconv.ParseInt(os.Getenv("KNOBS"), 10, 64)
	out, err := os.OpenFile(os.Getenv("KNOB_FILE"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	for err == nil {
		n := time.Now().UnixNano() / int64(slot)
		Variant.Store(int64(rand.New(rand.NewPCG(uint64(n/variants), 1)).Perm(int(variants))[n%variants]))
		time.Sleep(slot / 10)
		from := totals()
		time.Sleep(time.Until(time.Unix(0, (n+1)*int64(slot))))
		to := totals()
		_, err = fmt.Fprintln(out, n, Variant.Load(), to[0]-from[0], to[1]-from[1], to[2]-from[2])
	}
}
