package world

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/verify/history"
)

// A feedPage is the answer to GET /v1/changes.
type feedPage struct {
	Commits []struct {
		Position        readgate.Position
		Shards, Deleted []string
	}
	Next readgate.Position
	More bool
	Code string
}

// readChanges asks for a page of the feed: mostly the next, and sometimes one that it has had before.
func (a *agent) readChanges() {
	prefix, since := pick(prefixes[1:]...), fmt.Sprint(a.feedAt)
	if a.feedAt == 0 && chance(0.5) {
		since = "now"
	}
	if x := a.follow(prefix, since, pick(1, 3, 1000)); x.Status == http.StatusGone || x.Status == http.StatusOK && chance(0.8) {
		a.feedAt = x.feed.Next
	}
}

func (a *agent) follow(prefix, since string, limit int) *exchange {
	a.unsure = true
	return a.send(request{
		op:     history.Op{Kind: history.Head, InFeed: true, Shard: prefix},
		method: http.MethodGet, target: fmt.Sprintf("/v1/changes?prefix=%s&since=%s&limit=%d&wait=%s", prefix, since, limit, pick("0", "0.3")),
	})
}

// readAgain reads what a rejection has named.
func (a *agent) readAgain(s history.Stale) {
	switch {
	case s.Part.Kind == history.Followed:
		if a.follow(s.Shard, fmt.Sprint(s.Read), 1000).Status == http.StatusGone {
			a.follow(s.Shard, "now", 1000)
		}
	case s.Listing:
		a.list(s.Shard, 100)
	default:
		a.fetch(s.Shard)
	}
}

func (w *world) decodeFeed(op *history.Op, body []byte) (page feedPage) {
	err := json.Unmarshal(body, &page, json.MatchCaseInsensitiveNames(true))
	if op.Code = page.Code; err != nil || !slices.Contains([]string{"", "changes_gone", "overloaded", "unavailable"}, page.Code) {
		w.failf("an unexpected answer to %v: %s", *op, body)
	}
	return page
}

// spellOutFeeds replaces each request for changes by the reads that it made, or may have made.
func (w *world) spellOutFeeds(exchanges []*exchange) (all []*exchange) {
	for _, x := range exchanges {
		if !x.InFeed {
			all = append(all, x)
			continue
		}
		toldNothing := strings.Contains(x.target, "since=now") && strings.HasSuffix(x.target, "wait=0")
		if !toldNothing && (x.Unknown() || x.Status == http.StatusOK) {
			read := *x
			read.Op = new(*x.Op)
			read.Kind, read.InFeed, read.Part, read.Position = history.List, false, history.Question{Kind: history.Followed}, x.feed.Next
			read.More, read.Version = x.feed.More, x.feed.Next
			if len(x.feed.Commits) > 0 {
				read.Version = x.feed.Commits[0].Position - 1
			}
			_, _ = fmt.Sscanf(x.target[strings.Index(x.target, "since="):], "since=%d", &read.Version) // "now" is as good as just before what the page shows
			all = append(all, &read)
		}
		for i := range w.shards {
			read := *x
			read.Op = new(*x.Op)
			read.Shard = shardName(i)
			for _, c := range x.feed.Commits {
				if slices.Contains(c.Deleted, read.Shard) {
					read.Version, read.Status = c.Position, http.StatusNotFound
				} else if slices.Contains(c.Shards, read.Shard) {
					read.Version, read.Status = c.Position, http.StatusOK
				}
			}
			if read.Version != 0 || x.Unknown() && strings.HasPrefix(read.Shard, x.Shard) {
				all = append(all, &read)
			}
		}
	}
	return all
}
