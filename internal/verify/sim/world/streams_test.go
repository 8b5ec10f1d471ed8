package world

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"readgate/internal/server/meaning"
)

func TestAStreamMayBeDoubtedOnlyUntilALaterOneIsAnswered(t *testing.T) {
	const unread, uploading, brokenOff = -2, -1, 0
	type sent struct {
		node, status   int
		takes          time.Duration
		replayed, away bool
	}
	for name, c := range map[string]struct {
		before []sent
		fine   bool
	}{
		"the first":                      {},
		"after an accept":                {before: []sent{{status: 200}}},
		"after a broken upload":          {[]sent{{status: brokenOff}}, true},
		"after a 503":                    {[]sent{{status: 503}}, true},
		"a second time":                  {before: []sent{{status: brokenOff}, {status: 400}}},
		"after a retry was accepted":     {before: []sent{{status: 503}, {status: 200}}},
		"after another node accepted it": {[]sent{{status: 503}, {node: 1, status: 200}}, true},
		"twice beside one upload":        {[]sent{{status: uploading}, {status: 400}}, true},
		"after a replay":                 {[]sent{{status: brokenOff}, {status: 200, replayed: true}}, true},
		"after one that no node read":    {before: []sent{{status: unread}}},
		"long after a broken upload":     {before: []sent{{status: brokenOff, takes: time.Hour}}},
		"after a slow one elsewhere":     {before: []sent{{node: 1, status: 200, takes: time.Second}}},
		"if that one's node is away":     {[]sent{{node: 1, status: 200, takes: time.Second, away: true}}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			var all streams
			var excused bool
			nodes := []*incarnation{{}, {}}
			for _, s := range append(c.before, sent{status: http.StatusBadRequest}) {
				all = all.with(&stream{
					at: nodes[s.node], sent: time.Now(), reached: func() bool { return s.status != unread },
					dropped: func() bool { return s.status == brokenOff }, away: func() bool { return s.away },
				})
				if time.Sleep(s.takes); s.status > 0 {
					excused = all[len(all)-1].rightlyDoubted(s.status, s.replayed, []byte(meaning.RestOfStream().Detail))
				}
			}
			if excused != c.fine {
				t.Errorf("%s: excused is %t", name, excused)
			}
		})
	}
}
