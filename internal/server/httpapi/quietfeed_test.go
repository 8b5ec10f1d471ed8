package httpapi_test

import (
	"fmt"
	"testing"

	"readgate/internal/server/api"
	"readgate/internal/verify/knownbug"
)

func TestAPageOfTheFeedThatReachesThePresentIsARead(t *testing.T) {
	s := serveGuarded(t)
	team := s.bearer(`{"holder": "team", "write": [""]}`)
	put := func(session, shard string) answer {
		return s.do("PUT", "/s/"+session+"/v1/shards/"+shard, "text\n", team)
	}

	since := s.feed("/s/starter", "prefix=claims/&since=now", team).Next
	for _, session := range []string{"/s/ann", "/s/bob"} {
		equal(t, "the changes", len(s.feed(session, fmt.Sprint("prefix=claims/&since=", since), team).Commits), 0)
	}
	s.feed("/s/waiter", "prefix=claims/&since=now&wait=0.01", team)
	claimed := put("ann", "claims/ann").ok().version()
	put("waiter", "waiter").want(409, api.StaleRead)
	put("starter", "starter").ok() // it was told nothing

	stale := put("bob", "claims/bob").want(409, api.StaleRead).problem.Stale[0]
	equal(t, "the stale read", fmt.Sprintln(*stale.Prefix, stale.Feed, stale.Current, stale.By), "claims/ true "+claimed+" ann\n")
	s.do("HEAD", stale.Link, "", team, "Connection: close").ok()
	put("bob", "claims/bob").want(409, api.StaleRead)
	equal(t, "the linked changes", len(decode[feedPage](s.do("GET", stale.Link, "", team, "Connection: close").ok()).Commits), 1)
	put("bob", "claims/bob").ok()
}

func TestAFollowerOfABusyFolderGetsThrough(t *testing.T) {
	s := serveGuarded(t)
	team := s.bearer(`{"holder": "team", "write": [""]}`)
	page, accepted := feedPage{}, 0
	for i := range 5 {
		page = decode[feedPage](s.do("GET", fmt.Sprint("/s/bob/v1/changes?prefix=events/&since=", page.Next), "", team, "Connection: close").ok())
		s.do("PUT", fmt.Sprint("/s/ann/v1/shards/events/", i), "text\n", team).ok()
		if s.do("PUT", "/s/bob/v1/shards/digest", "text\n", team).problem.Code == "" {
			accepted++
		}
	}
	knownbug.Open(t, "feed-follower-starves", accepted > 0, "each commit was rejected for a change that came after its page")
}
