package submit

import (
	"time"

	"readgate/internal/base/timing"
	"readgate/internal/core/register"
)

// A Reporter deals with the leader's register by way of the client's submissions. Neither method may wait.
type Reporter interface {
	// AppendReport adds the one that is to go with a submission, if any is due. isTicking is as in protocol.Submission.
	AppendReport(buf []byte, term uint64, isTicking bool) []byte
	// TakeSummary is given the answer to one that has asked, before the results that came with it are handed out.
	TakeSummary(receipt register.Receipt, encoded []byte)
}

// SetReporter is called once.
func (c *Client) SetReporter(r Reporter) { c.reporter.Store(&r) }

// HasVerdictsSince reports whether any have come after some time.
func (c *Client) HasVerdictsSince(t time.Time) bool {
	d := &c.dating
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.term != 0 && d.measured > t.Sub(d.epoch)
}

// IsTicking reports whether the node gathers requests by the tick, and so will soon make another submission.
func (c *Client) IsTicking() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tick.Load() > 0 && time.Since(c.lastTick) < timing.TickSlack
}
