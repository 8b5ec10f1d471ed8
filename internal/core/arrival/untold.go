package arrival

import (
	"context"
	"slices"
	"time"

	"readgate"
)

// maxUntold bounds each list of what the other nodes have yet to be told. Past that they learn of a doubt only by asking.
const maxUntold = 1 << 14

// News is what the node has come to doubt since the last call of TakeNews.
type News struct {
	// Slow has the words of uploads that take long, and Notices all other doubts but copies.
	Notices, Slow []Doubt
	// Refused has the copies whose clients have been told to try again, and Waiting those that the node is still serving.
	Refused, Waiting []Tag
	// Ended has those that were told of, and have since had a final answer.
	Ended []Tag
}

// addNews requires the table's lock.
func addNews[T any](t *Table, list *[]T, item T) {
	if len(*list) == maxUntold {
		return
	}
	if *list = append(*list, item); len(*list) == 1 {
		select {
		case t.newsCame <- struct{}{}:
		default:
		}
	}
}

// NewsCame returns a channel that gets a token when one of the lists of News is no longer empty.
func (t *Table) NewsCame() <-chan struct{} { return t.newsCame }

// TakeNews empties the lists. Most requests that wait do so only for a moment, so the caller may leave those for later.
func (t *Table) TakeNews(withWaiting bool) (news News) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if news, t.news = t.news, (News{}); !withWaiting {
		news.Waiting, t.news.Waiting = nil, news.Waiting
	}
	news.Ended = slices.DeleteFunc(news.Ended, func(tag Tag) bool { return noteTold(t, tag) }) // whose key has been sent again
	return news
}

// CopiesToTell is Copies for those that other nodes are about to hear of. The end of each is then news too.
func (t *Table) CopiesToTell(tags []Tag) []Doubt {
	t.mu.Lock()
	for _, tag := range tags {
		noteTold(t, tag)
	}
	t.mu.Unlock()
	return t.Copies(tags)
}

// noteTold reports whether a tag has a named entry. A clue is never withdrawn, since it ends by becoming one of those.
func noteTold(t *Table, tag Tag) bool {
	entry, found := t.named.Get(tag.ID)
	if found && !entry.told {
		entry.told = true
		t.putNamed(tag.ID, entry)
	}
	return found
}

// AddNotice enters a cancellation that the node has not been able to log.
func (t *Table) AddNotice(now time.Time, notice Doubt) {
	t.Hear(now, notice)
	t.mu.Lock()
	defer t.mu.Unlock()
	addNews(t, &t.news.Notices, notice)
}

// TurnAway says that a request which Add has entered will not reach the gateway, and may be sent again.
func (t *Table) TurnAway(e Entry, keys ...string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range keys {
		addNews(t, &t.news.Refused, e.tag(key))
	}
}

// NoteWaiting says that a commit which Date has entered waits for other nodes. They are told of it if that lasts.
func NoteWaiting(t *Table, key readgate.ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	addNews(t, &t.news.Waiting, Tag{ID: key})
}

func (e *Entry) tag(key string) Tag {
	if e.stateWith(key) == named {
		return Tag{ID: readgate.KeyID(e.Session, key)}
	}
	return CopiesFrom(e.Sender, e.Path, key)
}

// Copies returns this node's own entries that have some tags.
func (t *Table) Copies(tags []Tag) (doubts []Doubt) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, tag := range tags {
		var first firstCopy
		var found bool
		if tag.BySender {
			first.span, found = t.clues.Get(tag)
		} else {
			first, found = t.named.Get(tag.ID)
		}
		if found {
			doubts = append(doubts, Doubt{Tag: tag, Digest: first.digest, From: first.span.from, Dated: true, FirstByte: first.span.firstByte})
		}
	}
	return doubts
}

// A Reader does the work of NoticesInHand.
type Reader func(context.Context, []Tag) []Doubt

// SetReader gives the table the node's server.
func (t *Table) SetReader(r Reader) { t.reader.Store(&r) }

// AwaitEntered returns once all that lay in the node's sockets has been dealt with or entered, or ctx has ended.
func (t *Table) AwaitEntered(ctx context.Context) { t.NoticesInHand(ctx, nil) }

// NoticesInHand waits as AwaitEntered does, and returns the notices with some tags that the node is still serving. They lack After.
func (t *Table) NoticesInHand(ctx context.Context, tags []Tag) []Doubt {
	if await := t.reader.Load(); await != nil {
		return (*await)(ctx, tags)
	}
	return nil
}
