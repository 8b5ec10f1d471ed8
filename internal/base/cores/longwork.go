package cores

import "sync/atomic"

var longWork atomic.Int32

// BeginLongWork is for work that keeps a core busy, but keeps to half of those in use, and so never shows Govern a shortage.
// While the host has cores to spare, each such piece of work gets one besides those of the requests.
func BeginLongWork() (end func()) {
	longWork.Add(1)
	return func() { longWork.Add(-1) }
}

// A longWorkPeak is the most such work that there has lately been. Its cores are kept, since more work would begin between two samples.
type longWorkPeak struct{ pieces, samplesLeft int }

// widen takes one sample, and returns the cores to use if requests need so many.
func (p *longWorkPeak) widen(cores int) int {
	const keptSamples = 50
	if now := int(longWork.Load()); now >= p.pieces || p.samplesLeft == 0 {
		*p = longWorkPeak{now, keptSamples}
	}
	if p.samplesLeft--; scarce.Load() {
		return cores
	}
	return max(cores, p.pieces) + p.pieces
}
