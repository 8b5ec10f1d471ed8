package world

import (
	"net/http"
	"testing"

	"readgate/internal/server/meaning"
)

func TestAStreamMayBeDoubtedOnlyUntilALaterOneIsAnswered(t *testing.T) {
	const uploading, brokenOff = -1, 0
	type sent struct{ node, status int }
	for name, c := range map[string]struct {
		before []sent
		fine   bool
	}{
		"the first":                      {},
		"after an accept":                {before: []sent{{0, 200}}},
		"after a broken upload":          {[]sent{{0, brokenOff}}, true},
		"after a 503":                    {[]sent{{0, 503}}, true},
		"a second time":                  {before: []sent{{0, brokenOff}, {0, 400}}},
		"after a retry was accepted":     {before: []sent{{0, 503}, {0, 200}}},
		"after another node accepted it": {[]sent{{0, 503}, {1, 200}}, true},
		"twice beside one upload":        {[]sent{{0, uploading}, {0, 400}}, true},
	} {
		var all streams
		var excused bool
		nodes := []*incarnation{{}, {}}
		for _, s := range append(c.before, sent{0, http.StatusBadRequest}) {
			if all = all.with(&stream{at: nodes[s.node], dropped: func() bool { return s.status == brokenOff }}); s.status > 0 {
				excused = all[len(all)-1].rightlyDoubted(s.status, []byte(meaning.RestOfStream().Detail))
			}
		}
		if excused != c.fine {
			t.Errorf("%s: excused is %t", name, excused)
		}
	}
}
