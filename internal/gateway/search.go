package gateway

// A search is answered as of one position, and then recorded. Its record has each shard that it shows, with a digest
// of the lines. So a commit needs no old version to tell whether a later write has changed the answer: see searchcheck.go.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/base/pure"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// A SearchRequest asks for one page of a search on a session's behalf. Its other fields are as in a ReadRequest.
type SearchRequest struct {
	Session string
	Named   Named
	Proxied bool // see ReadRequest
	Search  *grep.Search
	Call    event.CallID
	Senders event.Senders
	Arrived time.Time
}

// Matches are one page of a search, in the byte order of their names.
type Matches struct {
	Position readgate.Position `json:"position"`
	Shards   []Match           `json:"matches"`
	// Next is the cursor of the next page, if this one is full. It does not say that any other shard matches.
	Next *string `json:"next"`
}

// A Match is a shard that a search shows. It has a version, and its lines have numbers, only if the session has read that version.
type Match struct {
	Shard   string         `json:"shard"`
	Version readgate.Shown `json:"version,omitzero"`
	Lines   []grep.Line    `json:"lines,omitzero"`
	More    bool           `json:"more,omitzero"`

	stored readgate.Position
}

// Search answers a search and records it. Once the answer has been written, call Settle with each receipt.
// A refusal may have a receipt too.
func (g *Gateway) Search(ctx context.Context, request SearchRequest) (Matches, []Receipt, error) {
	request.Arrived = orNow(request.Arrived)
	call := g.call(request.Call, request.Arrived)
	if err := openToRead(ctx, g, request.Session); err != nil {
		return Matches{}, nil, refusal(err)
	}
	if err := g.compile(ctx, request.Search); err != nil {
		return Matches{}, nil, refusal(err)
	}
	page, failure := g.findPage(ctx, &request)
	if failure != nil && page.answer != answerRefused {
		return Matches{}, nil, refusal(failure)
	}
	receipts, err := g.recordSearch(ctx, &request, call, &page)
	if err != nil {
		return Matches{}, nil, refusal(err)
	}
	return page.Matches, receipts, failure
}

// compile makes a search's patterns, once the request has been given the work and the memory for them.
func (g *Gateway) compile(ctx context.Context, search *grep.Search) error {
	bytes, work := search.Cost()
	if err := charge(ctx, listingWork+work); err != nil {
		return err
	} else if err := admission.From(ctx).Keep(bytes); err != nil { // a large search gives its work back while it waits
		return err
	}
	return g.Partitions.InTurn(ctx, func() error {
		err := search.Compile()
		if err != nil && !errors.Is(err, pure.ErrPanicked) {
			return &readgate.Refusal{Code: readgate.BadRequest, Detail: fmt.Sprintf("Nothing was searched: %v.", err)}
		}
		return err
	})
}

// A searchPage is what a search shows, and what its session keeps of that.
type searchPage struct {
	Matches
	answer readgate.Digest
}

// findPage returns the page as of a position that covers every answer given before the call.
// If it fails with a refusal that is to be recorded, the page has answerRefused.
func (g *Gateway) findPage(ctx context.Context, request *SearchRequest) (searchPage, error) {
	w := &searchWork{g: g, session: readgate.SessionID(request.Session), pay: charge, large: g.largeSearches}
	defer w.end()
	for {
		at, err := g.barrier(ctx)
		if err != nil {
			return searchPage{}, err
		}
		stake, err := g.Partitions.Stake(ctx, replica.StakeRequest{Session: w.session, Subject: request.Search.Subject, At: at + 1, Decided: at})
		if err != nil {
			return searchPage{}, err
		} else if stake.OtherSearches >= maxSearches {
			return searchPage{}, searchTooLarge("%d different searches count for this session already: use listings and reads from here on.", maxSearches)
		}
		page, err := w.page(ctx, request.Search, at)
		if isTooLarge(err) && stake.Replaces { // a session whose search has gone stale and outgrown a limit could otherwise never commit again
			page = searchPage{Matches{Position: at}, answerRefused}
		}
		if !errors.Is(err, replica.ErrGone) {
			return page, err
		}
	}
}

// selected returns the shards that a page is made from. It refuses a search that would read too much, before that has read anything.
func (w *searchWork) selected(ctx context.Context, search *grep.Search, at readgate.Position) (names []string, ids []readgate.ID, _ error) {
	var bytes int64
	enough := search.PageShards()
	if search.ReadsContent() {
		enough = math.MaxInt
	}
	err := w.list(ctx, search.Folder, search.After, at, func(listed []string) (bool, error) {
		before := len(ids)
		picked, err := w.pick(ctx, search, listed, enough-before)
		for _, name := range picked {
			names, ids = append(names, name), append(ids, readgate.ShardID(name))
		}
		if err != nil || !search.ReadsContent() {
			return len(ids) == enough, err
		}
		size, err := w.scan(ctx, replica.Scan{Search: search, Shards: ids[before:], For: replica.ForSize, At: at})
		switch bytes += size.Bytes; {
		case len(ids) > maxScannedShards || bytes > maxScannedBytes:
			err = searchTooLarge(`it would read more than %d shards or %d MiB: give a longer "prefix", or a "glob".`, maxScannedShards, maxScannedBytes>>20)
		case err == nil && bytes > largeSearchBytes:
			err = w.becomeLarge(ctx)
		}
		return false, err
	})
	return names, ids, err
}

// maxPageBytes is the size of lines at which a page is full.
const maxPageBytes = 48 << 10

func (w *searchWork) page(ctx context.Context, search *grep.Search, at readgate.Position) (page searchPage, _ error) {
	page.Position, page.Shards = at, []Match{}
	limit := search.PageShards()
	names, ids, err := w.selected(ctx, search, at)
	var answer searchAnswer
	// A page may be full after a few shards, so the batches begin small.
	for from, batch, bytes := 0, limit, 0; from < len(ids) && err == nil && page.Next == nil; from, batch = from+batch, min(4*batch, maxScannedAtOnce) {
		var scanned replica.Scanned
		scanned, err = w.scan(ctx, replica.Scan{Search: search, Shards: ids[from:min(from+batch, len(ids))], For: replica.ForMatches, At: at, Limit: limit - len(page.Shards)})
		for i := 0; i < len(scanned.Found) && page.Next == nil; i++ {
			f := &scanned.Found[i]
			name := names[from+f.Index]
			page.Shards = append(page.Shards, Match{Shard: name, Lines: f.Finding.Lines, More: f.Finding.More, stored: f.Version})
			answer.shown = append(answer.shown, shownShard{ids[from+f.Index], f.Digest})
			if bytes += f.Finding.Bytes(); len(page.Shards) == limit || bytes >= maxPageBytes {
				page.Next, answer.through = new(grep.CursorAfter(name)), name
			}
		}
	}
	page.answer = answer.encode(search)
	return page, err
}

// recordSearch records a search, and a read like a HEAD of each shard whose text it shows, unless that may be read in parts.
// It takes out of the page what no commit would be checked against.
func (g *Gateway) recordSearch(ctx context.Context, request *SearchRequest, call event.Call, page *searchPage) (receipts []Receipt, err error) {
	if err := charge(ctx, listingWork+len(page.Shards)*admission.EventWork); err != nil {
		return nil, err
	}
	var round Round
	var readings []*Reading
	add := func(subject readgate.Subject, version readgate.Position, answer readgate.Digest) {
		r := &Reading{named: request.Named, proxied: request.Proxied, found: &replica.Head{Version: version, AsOf: page.Position}}
		if r.arrived, r.read.Answer = request.Arrived, answer; subject.IsSearch() {
			r.call, r.senders = call, request.Senders
		}
		g.begin(r, request.Session, subject, subject.IsSearch())
		round.addRead(r, nil)
		readings = append(readings, r)
	}
	add(request.Search.Subject, page.Position, page.answer)
	for i := range page.Shards {
		m := &page.Shards[i]
		if m.Lines != nil && !g.InParts(m.Shard) {
			//sim:plant unrecorded-hit skip
			add(readgate.Subject{Name: m.Shard}, m.stored, "")
			m.Version = g.shown(m.stored)
			continue
		}
		for j := range m.Lines {
			m.Lines[j].Number = 0
		}
	}
	round.Submit(ctx, true)
	for _, r := range readings {
		err = errors.Join(err, r.err)
	}
	for _, r := range readings {
		if err != nil {
			g.retract(r.Receipt, event.KindWithdrawn)
			continue
		}
		r.describe(r.found.Version)
		r.weigh(func(session.Stake) bool { return true }) // to know whether it is stale would take a commit's check
		if !r.read.Subject.IsSearch() {
			r.again.First = page.Position
		}
		receipts = append(receipts, r.Receipt)
	}
	return receipts, err
}

func searchTooLarge(format string, args ...any) error {
	return &readgate.Refusal{Code: readgate.TooLarge, Detail: "The search shows nothing, because " + fmt.Sprintf(format, args...)}
}

func isTooLarge(err error) bool {
	refusal, ok := errors.AsType[*readgate.Refusal](err)
	return ok && refusal.Code == readgate.TooLarge
}
