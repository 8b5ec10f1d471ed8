package httpapi_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/record"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

type feedPage struct {
	Commits []struct {
		Position        readgate.Position
		Session         string
		Shards, Deleted []string
	}
	Next readgate.Position
	More bool
}

func (s *site) feed(base, query string, headers ...string) feedPage {
	s.t.Helper()
	return decode[feedPage](s.do("GET", base+"/v1/changes?"+query, "", headers...).ok())
}

func TestTheFeedOfChanges(t *testing.T) {
	s := serveGuarded(t)
	team := s.bearer(`{"holder": "team", "write": [""], "reset": true}`)
	put := func(session, shard string, headers ...string) answer {
		return s.do("PUT", "/s/"+session+"/v1/shards/"+shard, "text\n", append(headers, team)...)
	}

	t.Log("it gives each commit once and in order, with only the writes under the prefix")
	first := put("ann", "a/1").ok().version()
	put("ann", "b/1").ok()
	second := s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "a/1", "delete": true}, {"shard": "a/\"2", "content": ""}, {"shard": "b/2", "content": ""}]}`, team).ok().version()
	page := s.feed("/s/pager", "prefix=a/&limit=1", team)
	equal(t, "the first page", fmt.Sprint(page.Commits, page.More), "[{"+first+" ann [a/1] []}] true")
	page = s.feed("/s/pager", fmt.Sprint("prefix=a%2F&since=", page.Next), team)
	equal(t, "the second", fmt.Sprint(len(page.Commits), page.Commits[0].Position, len(page.Commits[0].Shards), page.Commits[0].Deleted, page.More), "1 "+second+" 2 [a/1] false")
	equal(t, "the present", len(s.feed("/s/pager", "since=now&wait=0.01", team).Commits), 0)
	s.do("GET", "/s/pager/v1/changes?since=9000000", "", team).want(410, readgate.ChangesGone)
	for _, query := range []string{"since=-1", "since=yesterday", "limit=0", "wait=long"} {
		s.do("GET", "/s/pager/v1/changes?"+query, "", team).want(400, api.BadRequest)
	}

	t.Log("what it shows counts like a HEAD, at the version that was shown")
	s.feed("/s/bob", "prefix=b/", team)
	put("bob", "b/1").want(409, api.UnreadTarget)
	put("bob", "bob/1").ok()
	put("ann", "b/1").ok()
	put("bob", "bob/2").want(409, api.StaleRead)
	s.feed("/s/bob", "prefix=b/", team)
	put("bob", "bob/2").want(409, api.StaleRead)
	s.do("GET", "/s/bob/v1/shards/b/1", "", team, "Connection: close").ok()
	put("bob", "b/1").ok()
	s.feed("/s/late", "prefix=a/&limit=1", team)
	put("late", "late/1").want(409, api.StaleRead)

	t.Log("an echoed receipt does not turn it into a fetch")
	s.do("GET", "/s/cat/v1/shards/c/1", "", team).want(404, api.NotFound)
	put("dan", "c/1").ok()
	receipt := put("cat", "cat/1", wantDiffs).want(409, api.StaleRead).problem.Receipt
	s.feed("/s/cat", "prefix=b/", team)
	put("cat", "b/2", "Rejection-Receipt: "+receipt).want(409, api.UnreadTarget)

	t.Log("only a token that cannot commit may leave out its session, and each needs the right to the prefix")
	indexer := s.bearer(`{"holder": "indexer", "read": ["a/"]}`)
	s.do("GET", "/v1/changes", "", team).want(400, api.NoSession)
	s.do("GET", "/v1/changes", "", asAdmin).want(400, api.NoSession)
	s.do("GET", "/v1/changes", "", indexer).want(403, api.Forbidden)
	equal(t, "another holder's session", s.feed("", "prefix=a/", indexer).Commits[0].Session, "team/*")
	equal(t, "a system shard", strings.Contains(s.do("GET", "/s/operator/v1/changes", "", asAdmin).ok().body, `\u0000`), false)

	t.Log("it waits for the next commit under the prefix")
	next := make(chan feedPage)
	since := s.feed("", "prefix=a/&since=now", indexer).Next
	go func() {
		defer close(next)
		next <- s.feed("", fmt.Sprint("prefix=a/&wait=120&since=", since), indexer)
	}()
	put("eve", "b/3").ok()
	awaited := put("eve", "a/3").ok().version()
	equal(t, "the awaited page", fmt.Sprint((<-next).Commits), "[{"+awaited+" team/* [a/3] []}]")

	t.Log("a session that it has shown too much can follow it still, and cannot commit")
	for i := range 11 {
		var writes []string
		for j := range 1000 {
			writes = append(writes, fmt.Sprintf(`{"shard": "many/%d.%d", "content": ""}`, i, j))
		}
		s.do("POST", fmt.Sprint("/s/bulk", i, "/v1/commits"), `{"writes": [`+strings.Join(writes, ",")+"]}", team).ok()
	}
	page = s.feed("/s/glutton", "prefix=many/", team)
	put("glutton", "glutton/1").want(410, readgate.SessionPruned)
	put("fay", "many/more").ok()
	equal(t, "commits since", len(s.feed("/s/glutton", fmt.Sprint("prefix=many/&since=", page.Next), team).Commits), 1)
}

func (*stub) Commits(context.Context, record.Query) (*record.Page, error) {
	return nil, errors.ErrUnsupported
}

func (*stub) RecordReach(context.Context) (record.Reach, error) {
	return record.Reach{}, errors.ErrUnsupported
}

func (*stub) AwaitTurnToFollow(context.Context, string, string) error { return nil }

func (*stub) ReadChanges(context.Context, gateway.ChangesRequest) ([]gateway.Receipt, error) {
	return nil, errors.ErrUnsupported
}
