package world

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// news is what a racer gives the first node to know.
type news string

const (
	// These are first copies of its commit.
	refused     news = "a copy that gets 429"
	whole       news = "a whole copy"
	stalled     news = "a copy that stalls in its body"
	broken      news = "a copy that breaks off in its body"
	halfHead    news = "half a head, whose rest comes just before the retry"
	brokenHead  news = "half a head that breaks off"
	finished    news = "a slow upload, which is its own retry"
	brokenChunk news = "a chunked upload that breaks off, whose rest is the retry"

	cancelledFetch  news = "the cancellation of its fetch"
	cancelledCommit news = "the cancellation of its commit"
	droppedFetch    news = "a reset, with its fetch's answer unread"
)

// allNews begins with the one that all agents of a race must share.
var allNews = []news{
	refused, whole, whole, stalled, stalled, broken, broken, broken, halfHead, brokenHead, finished, brokenChunk,
	cancelledFetch, cancelledCommit, droppedFetch,
}

// A flaw is why a racer's plan must not be applied.
type flaw string

const (
	blind          flaw = "it has not read the shard"
	overtaken      flaw = "a sibling writes the shard"
	rejectedBefore flaw = "its read is stale, and it has been rejected"
	neverRejected  flaw = "its read is stale"
	noFlaw         flaw = "its read is current"

	created    flaw = "a sibling creates the shard"
	outdated   flaw = "its read is stale, and it creates another shard"
	succeeded  flaw = "its read is stale, and it has another commit accepted"
	superseded flaw = "its read is stale, and its session is reset"
)

var (
	usualFlaws = []flaw{blind, overtaken, rejectedBefore, neverRejected}
	rareFlaws  = []flaw{created, outdated, succeeded, superseded}
	allFlaws   = slices.Concat(usualFlaws, rareFlaws)
)

// The verdicts of a race. The attempts that follow are a digit, or undecided.
const (
	accepted  = 'A'
	rejected  = 'r'
	undecided = '-' // it got no verdict, or the race did not come about
)

// A racer is one session of a race, with shards of its own.
type racer struct {
	*sender
	race        *race
	news        news
	flaw        flaw
	write       func(shard, content, key string) string
	form        string
	plan, notes string

	open    *line  // to the first node
	unsent  string // of the request on that
	void    bool
	sibling reply

	verdict, attempts byte
}

func (r *race) drawRacer(number int, news news) *racer {
	a := &racer{
		sender: r.newSender(fmt.Sprint("racer", number), r.oneIn(2)), race: r, news: news,
		flaw: draw(r, r.flaws...), form: draw(r, "PUT", "PUT", "PUT", "chunked PUT", "MCP"),
		plan: fmt.Sprint("plan", number), notes: fmt.Sprint("notes", number),
	}
	switch {
	case news == cancelledCommit:
		a.flaw, a.form = noFlaw, "MCP"
	case news == brokenChunk:
		a.flaw, a.form = noFlaw, draw(r, "PUT", "chunked PUT")
	case (a.flaw == overtaken || a.flaw == created || a.flaw == superseded) && (news == cancelledFetch || news == droppedFetch):
		a.flaw = blind
	}
	a.write = map[string]func(_, _, _ string) string{"PUT": a.put, "chunked PUT": a.putChunked, "MCP": a.putByMCP}[a.form]
	r.say("%v", a)
	return a
}

func (a *racer) String() string {
	return fmt.Sprintf("%s (%s; %s; by %s; keep-alive %t)", a.session, a.news, a.flaw, a.form, a.keepAlive)
}

// prepare gives the session its flaw. No fault has happened yet.
func (a *racer) prepare() {
	owner := a.newSender("owner-of-"+a.session, false)
	expect := func(c *sender, text string, status int) {
		if got := c.call(a.race.next, text); got.status != status {
			a.failf("before any fault, %q got %d", text, got.status)
		}
	}
	if a.flaw == created {
		return
	}
	if expect(owner, owner.put(a.plan, "1", ""), http.StatusOK); a.flaw != blind {
		expect(a.sender, a.get(a.plan), http.StatusOK)
	}
	if a.flaw != blind && a.flaw != overtaken && a.flaw != noFlaw {
		expect(a.sender, a.put(a.notes, "x", ""), http.StatusOK)
		expect(a.sender, a.get(a.plan), http.StatusOK) // for scope commit
		expect(owner, owner.get(a.plan), http.StatusOK)
		expect(owner, owner.put(a.plan, "2", ""), http.StatusOK)
	}
	if a.flaw == rejectedBefore || a.flaw == succeeded {
		expect(a.sender, a.put(a.plan, "old", "j"), http.StatusConflict)
	}
	if a.news == cancelledFetch {
		if got := a.call(a.race.between, a.post(readCall("fetch", a.plan))); got.status != http.StatusOK {
			a.failf("before any fault, a read by MCP got %d", got.status)
		}
	}
}

// fetchUnread leaves an answer in its socket, if the racer is to drop one.
func (a *racer) fetchUnread() {
	if a.news != droppedFetch {
		return
	}
	if a.open = a.begin(a.race.first, a.get(a.plan)); a.open != nil {
		a.open.Deadline = time.Now().Add(time.Second)
		a.open.AwaitInput()
	}
}

func (a *racer) request() string {
	if a.news == brokenChunk {
		return a.write(a.plan, "second half", "")
	} else if a.flaw == outdated || a.flaw == succeeded {
		return a.write(a.plan+"-summary", "the old plan", "k")
	}
	return a.write(a.plan, "the old plan", "k")
}

func (a *racer) bringNews() {
	text := a.request()
	sent := len(text)
	switch a.news {
	case droppedFetch:
		if a.void = a.open == nil; !a.void {
			a.open.Close()
		}
		return
	case cancelledFetch:
		text = a.post(noticeRequest("fetch"))
		sent = len(text)
	case cancelledCommit:
		text = a.post(noticeRequest("k"))
		sent = len(text)
	case brokenChunk:
		text = a.putChunked(a.plan, "first half, ", "")
		sent = len(text) - len("0\r\n\r\n")
	case stalled, broken, finished:
		sent = len(text) - len("old plan")
	case halfHead, brokenHead:
		sent = strings.Index(text, "Host: ")
	case refused, whole:
	}
	if a.news == refused {
		clear(a.idle) // it needs a new connection
	}
	a.open, a.unsent = a.begin(a.race.first, text[:sent]), text[sent:]
	switch a.void = a.open == nil; {
	case a.void:
	case a.news == refused:
		a.await(a.open)
	case a.news == broken || a.news == brokenHead || a.news == brokenChunk:
		a.open.Close()
	}
}

// change does what would make the commit sound, if it were a new one.
func (a *racer) change() {
	if a.flaw == superseded {
		a.call(a.race.between, a.text(http.MethodDelete, "/v1/session", "", ""))
	}
	switch {
	case a.flaw == overtaken || a.flaw == created:
		a.sibling = a.call(a.race.between, a.put(a.plan, "a sibling's", "s"))
		a.void = a.void || !a.sibling.isAccept()
	case a.flaw == noFlaw || a.news == cancelledFetch || a.news == droppedFetch:
	case a.form == "MCP":
		a.call(a.race.between, a.post(readCall("again", a.plan)))
	default:
		a.call(a.race.between, a.get(a.plan))
	}
	if a.flaw == succeeded {
		a.call(a.race.between, a.put(a.notes+"-more", "y", "n"))
	}
}

func (a *racer) commit() {
	var got reply
	switch {
	case a.void:
	case a.news == finished:
		a.open.Send([]byte(a.unsent))
		got = a.await(a.open)
	case a.news == halfHead:
		a.open.Send([]byte(a.unsent[:len(a.unsent)-1]))
		time.Sleep(3 * a.network.Delay)
		fallthrough
	default:
		got = a.call(a.race.next, a.request())
	}
	switch {
	case got.isRefusal():
		a.verdict = rejected
	case got.isAccept() && got.position > a.sibling.position: // a first copy may rightly come before its sibling
		a.verdict = accepted
	default:
		a.verdict = undecided
	}
}

// readAgain is the honest agent, amid the faults that are left. It counts its commits that are decided.
func (a *racer) readAgain() {
	const mostAttempts, patience = 6, 8 * time.Second
	a.attempts = undecided
	for began, attempt := time.Now(), byte(1); attempt <= mostAttempts && time.Since(began) < patience; {
		fetched := a.call(a.race.next, a.get(a.plan))
		if fetched.status != http.StatusOK && fetched.status != http.StatusNotFound {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		text := a.write(a.plan, "a new plan", a.unique("key"))
		if a.form == "MCP" { // which may be asked for its version
			text = a.commitByMCP(object{"shard": a.plan, "content": "a new plan", "version": fetched.position}, a.unique("key"))
		}
		switch got := a.call(a.race.next, text); {
		case got.isAccept():
			a.attempts = '0' + attempt
			return
		case got.isRefusal():
			attempt++
		}
	}
}
