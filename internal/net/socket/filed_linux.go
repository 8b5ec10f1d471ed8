package socket

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"
)

// One rule says how far a listener's user has dealt with all that has reached this host. A connection is open from
// the last poll before any event of it, until its user calls Filed at a moment when the socket holds nothing more.

// A backlog counts the connections that are open since one poll.
type backlog struct {
	since int64
	open  atomic.Int32
}

// open follows an event that came after some poll. It requires the poller's lock, and the descriptor's for filing.
func (p *poller) open(d *descriptor, since int64) {
	if d.backlog != nil {
		return
	}
	if last := len(p.backlogs) - 1; last < 0 || p.backlogs[last].since != since {
		if len(p.backlogs) == cap(p.backlogs) {
			p.dropFiled()
		}
		p.backlogs = append(p.backlogs, &backlog{since: since})
	}
	d.backlog = p.backlogs[len(p.backlogs)-1]
	d.backlog.open.Add(1)
}

func (p *poller) dropFiled() {
	p.backlogs = slices.DeleteFunc(p.backlogs, func(b *backlog) bool { return b.open.Load() == 0 })
}

// Filed implements Conn.
func (d *descriptor) Filed() {
	d.peekUnlessExhausted()
	d.filing.Lock()
	if !d.HasInput() {
		d.leaveBacklog()
	}
	d.filing.Unlock()
}

// leaveBacklog requires the lock for filing.
func (d *descriptor) leaveBacklog() {
	if d.backlog != nil {
		d.backlog.open.Add(-1)
		d.backlog = nil
	}
}

// FiledThrough implements Listener.
func (l *pacedListener) FiledThrough() time.Time {
	p := l.poller
	if !p.busy.Load() {
		p.refresh(time.Millisecond)
	}
	p.mu.Lock() // so that no connection passes from the listener to a backlog
	defer p.mu.Unlock()
	notified := l.unread.notified.Load() // first, since accept clears it after it has set the other
	through := cmp.Or(l.accepting.Load(), notified, p.polled.Load())
	p.dropFiled()
	for _, b := range p.backlogs {
		through = min(through, b.since)
	}
	return p.timeOf(through)
}
