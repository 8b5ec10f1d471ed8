package main

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"
)

// lastRelease is the program of the last release.
var lastRelease string

// swap restarts a node on another program.
func (f *fault) swap(n *Node, sig syscall.Signal, bin string) bool {
	f.stop(sig, n)
	f.run.logf("  %d gets %s", n.ID, bin)
	n.bin = bin
	f.start(n)
	return f.mustBeReady(n)
}

// roll gives nodes a program one by one, as the manual says.
func (f *fault) roll(bin string, ns []*Node) {
	f.beyondSpare()
	f.down(f.order...)
	for _, n := range ns {
		if n.program(f.bin) != bin && !f.swap(n, syscall.SIGTERM, bin) {
			return
		}
		nap(0, 6000/len(f.order))
	}
}

func (n *Node) program(usual string) string {
	if n.bin != "" {
		return n.bin
	}
	return usual
}

func (f *fault) finalize() {
	f.bin = f.run.bin
	for try := 0; ; try++ {
		if out, err := f.command(pick(f.order), 30*time.Second, "cluster", "upgrade", "finalize"); err == nil {
			return
		} else if try == 5 {
			f.run.trouble("upgrade", "finalize: %s", out)
			return
		}
		nap(1000, 1000)
	}
}

func init() {
	faults["roll-up"] = func(f *fault) { f.roll(f.run.bin, f.order) }
	faults["roll-back"] = func(f *fault) { f.roll(lastRelease, f.order) }
	faults["roll-half"] = func(f *fault) {
		f.roll(f.run.bin, f.order[:len(f.order)/2+rand.IntN(2)])
	}
	// Nodes are killed, and come back on either program.
	faults["swaps"] = func(f *fault) {
		f.beyondSpare()
		f.down(f.order...)
		for range 6 {
			f.swap(f.rank(chance(50))[0], syscall.SIGKILL, pick([]string{lastRelease, f.run.bin}))
			nap(300, 2000)
		}
	}
	faults["finalize"] = func(f *fault) { f.op.Down = nil; f.finalize(); f.hold() }
	faults["finalize+chaos"] = func(f *fault) {
		done := make(chan struct{})
		f.bin = f.run.bin
		go func() {
			for i := 0; i < 40; i++ {
				if _, err := f.command(pick(f.order), 3*time.Second, "cluster", "upgrade", "finalize"); err == nil {
					break
				}
				nap(100, 300)
			}
			close(done)
		}()
		f.chaos(14)
		for _, n := range slices.Clone(f.order) {
			if !n.running() {
				f.start(n)
			}
		}
		<-done
		f.mustBeReady(f.order...)
		f.finalize()
	}
	const cycle = "calm roll-half calm roll-up calm roll-back calm roll-up finalize calm"
	scenarios["roll3"] = scenario{nodes: 3, replicas: 3, flags: roomy, rolls: true, faults: words(cycle + " kill-all")}
	scenarios["swap3"] = scenario{nodes: 3, replicas: 3, flags: snug, prune: true, rolls: true, faults: words("roll-half chaos swaps kill-all swaps roll-up chaos roll-back roll-up finalize+chaos calm")}
	scenarios["swapg5"] = scenario{ledger: true, large: true, hasty: true, loop: true, nodes: 5, replicas: 3, flags: snug, settings: words("--groups=1"), rolls: true, faults: words("roll-half chaos swaps power-all roll-up chaos roll-back roll-up finalize+chaos calm")}
	scenarios["rollg24"] = scenario{ledger: true, nodes: 24, replicas: 3, flags: roomy, settings: words("--groups=1"), rolls: true, faults: words("roll-up calm roll-back roll-up finalize calm kill!")}
}
