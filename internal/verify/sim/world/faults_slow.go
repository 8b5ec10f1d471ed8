package world

import (
	"time"

	"readgate/internal/net/transport/memnet"
)

// These faults are too mild to cost a leader its majority, and last long enough for the node to be found slow.

func slowSpan() time.Duration { return spread(2*time.Second, 10*time.Second) }

// stutter pauses a process again and again.
func (w *world) stutter() {
	h, stopped, running := w.victim(), spread(40*time.Millisecond, 250*time.Millisecond), spread(15*time.Millisecond, 100*time.Millisecond)
	w.logf("%v stops for %v after each %v", h, stopped, running)
	for end := time.Now().Add(slowSpan()); time.Now().Before(end); time.Sleep(stopped + running) {
		if l := h.incarnation; l != nil {
			w.pauseProcess(l, stopped)
		}
	}
}

// losePackets drops a few of the frames that a host sends, or is sent, or both.
func (w *world) losePackets() {
	h, lossy, out, in := w.victim(), w.network, chance(0.75), chance(0.75)
	lossy.Loss = pick(0.02, 0.05, 0.1)
	w.logf("%v loses %v of its frames", h, lossy.Loss)
	set := func(c memnet.Conditions) {
		for _, other := range w.hosts {
			if out || !in {
				w.net.SetPath(h.name, other.name, c)
			}
			if in {
				w.net.SetPath(other.name, h.name, c)
			}
		}
	}
	set(lossy)
	time.Sleep(w.apartFor(slowSpan()))
	set(w.network)
}
