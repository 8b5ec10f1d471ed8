package gateway

// A search is answered as of one position, and then recorded. Its record has each shard that it shows, with a digest
// of the lines. So a commit needs no old version to tell whether a later write has changed the answer: see searchcheck.go.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"readgate"
	"readgate/internal/base/grep"
	"readgate/internal/core/event"
	"readgate/internal/core/session"
	"readgate/internal/gateway/admission"
	"readgate/internal/replica"
)

// A SearchRequest asks for one page of a search on a session's behalf. Its other fields are as in a ReadRequest.
type SearchRequest struct {
	Session string
	Named   Named
	Search  *grep.Search
	Call    event.CallID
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
	Shard   string            `json:"shard"`
	Version readgate.Position `json:"version,omitzero"`
	Lines   []grep.Line       `json:"lines,omitzero"`
	More    bool              `json:"more,omitzero"`
}

// Search answers a search and records it. Once the answer has been written, call Settle with each receipt.
// A refusal may have a receipt too.
func (g *Gateway) Search(ctx context.Context, request SearchRequest) (Matches, []Receipt, error) {
	request.Arrived = orNow(request.Arrived)
	call := g.call(request.Call, request.Arrived)
	if err := g.open(ctx, request.Session); err != nil {
		return Matches{}, nil, refusal(err)
	}
	page, err := g.findPage(ctx, request.Search)
	var tooLarge error
	if r, ok := errors.AsType[*readgate.Refusal](err); ok && r.Code == readgate.TooLarge {
		// A session whose search has gone stale and outgrown a limit could otherwise never commit again.
		stake, unknown := g.Partitions.Stake(ctx, replica.StakeRequest{
			Session: readgate.SessionID(request.Session), Subject: request.Search.Subject, At: page.Position + 1, Decided: page.Position,
		})
		if unknown == nil && stake.Replaces {
			page, tooLarge, err = searchPage{Matches{Position: page.Position}, answerRefused}, err, nil
		}
	}
	var receipts []Receipt
	if err == nil {
		receipts, err = g.recordSearch(ctx, &request, call, &page)
	}
	if err != nil {
		return Matches{}, nil, refusal(err)
	}
	return page.Matches, receipts, tooLarge
}

// A searchPage is what a search shows, and what its session keeps of that.
type searchPage struct {
	Matches
	answer readgate.Digest
}

// findPage returns the page as of a position that covers every answer given before the call.
func (g *Gateway) findPage(ctx context.Context, search *grep.Search) (page searchPage, err error) {
	w := searchWork{g: g, search: search, pay: charge}
	defer w.end()
	for err = replica.ErrGone; errors.Is(err, replica.ErrGone); {
		if page.Position, err = g.barrier(ctx); err == nil {
			page, err = w.page(ctx, page.Position)
		}
	}
	return page, err
}

// maxPageBytes is the size of lines at which a page is full.
const maxPageBytes = 48 << 10

func (w *searchWork) page(ctx context.Context, at readgate.Position) (page searchPage, _ error) {
	page.Position, page.Shards = at, []Match{}
	limit := w.search.PageShards()
	all, err := w.list(ctx, at, func(selected int, _ string) bool { return selected >= limit && !w.search.ReadsContent() }, w.measure)
	var answer searchAnswer
	// A page may be full after a few shards, so the batches begin small.
	for from, batch, bytes := 0, limit, 0; from < len(all.ids) && err == nil && page.Next == nil; from, batch = from+batch, min(4*batch, maxScannedAtOnce) {
		var found []replica.ShardFinding
		found, err = w.scan(ctx, replica.Scan{Shards: all.ids[from:min(from+batch, len(all.ids))], For: replica.ForMatches, At: at, Limit: limit - len(page.Shards)})
		for i := 0; i < len(found) && page.Next == nil; i++ {
			f, name := &found[i], all.names[from+found[i].Index]
			page.Shards = append(page.Shards, Match{name, f.Version, f.Finding.Lines, f.Finding.More})
			answer.shown = append(answer.shown, shownShard{all.ids[from+f.Index], f.Digest})
			if bytes += f.Finding.Bytes(); len(page.Shards) == limit || bytes >= maxPageBytes {
				page.Next, answer.through = new(grep.CursorAfter(name)), name
			}
		}
	}
	page.answer = answer.encode(w.search)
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
		r := &Reading{named: request.Named, found: &replica.Head{Version: version, AsOf: page.Position}}
		if r.arrived, r.read.Answer = request.Arrived, answer; subject.IsSearch() {
			r.call = call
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
			add(readgate.Subject{Name: m.Shard}, m.Version, "")
			m.Version = g.shown(m.Version)
			continue
		}
		m.Version = 0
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
