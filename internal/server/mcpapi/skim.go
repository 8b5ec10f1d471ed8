package mcpapi

import (
	"bytes"
	"io"
	"sync"
	"time"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/http1"
)

// skimPost reads the rest of an MCP post that has got 429 or 503, and that the node may have no room for. It keeps
// only the keys, for the table of arrivals, and the IDs, for the refusal.
func skimPost(x *edge.Exchange, p *api.Problem) {
	if x.Req.Length > readgate.MaxCommitBytes {
		return
	}
	x.GoAlone()
	var ends Ends
	// A retry may come before a slow post has shown its keys, so that is entered like one that broke off.
	hidesKeys := x.Post().FileUnread
	rest := timedReader{io.LimitReader(&x.Req, readgate.MaxCommitBytes), time.Now().Add(http1.LingerTimeout), sync.OnceFunc(hidesKeys)}
	keys, err := ScanKeys(io.TeeReader(io.MultiReader(bytes.NewReader(x.Post().Taken()), rest), &ends))
	x.Post().FileKeys(keys)
	if err != nil || x.Req.Unread() {
		x.Req.MakeLast()
		hidesKeys()
	} else {
		refusePost(x, ends.Post(), p)
	}
}

// maxSkimmedBytes is the longest post that is read only for its ID.
const maxSkimmedBytes = 8 * readgate.MaxCommitBytes

// skimTooLarge makes a tool error of p, for a post whose stated length is over the limit. It keeps only the post's ends.
// One that is chunked would hold its memory meanwhile, so that gets the status, as does one that asks before it is sent.
func skimTooLarge(x *edge.Exchange, p *api.Problem) {
	if !x.Req.Untouched() || x.Req.AwaitsContinue() || x.Req.Length > maxSkimmedBytes {
		return
	}
	x.BeforeLongWork()
	var ends Ends
	if _, err := io.Copy(&ends, &x.Req); err == nil {
		frontOf(x).toolErrors = Refuse(ends.Post(), p)
	}
}

// A timedReader calls late before each read that begins after some time.
type timedReader struct {
	io.Reader
	until time.Time
	late  func()
}

func (r timedReader) Read(p []byte) (int, error) {
	if time.Now().After(r.until) {
		r.late()
	}
	return r.Reader.Read(p)
}
