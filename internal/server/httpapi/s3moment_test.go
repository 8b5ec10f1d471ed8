package httpapi_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"readgate/internal/gateway"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// A slowLister lets something happen between a listing's names and its sizes.
type slowLister struct {
	*gateway.Gateway
	meanwhile chan func()
	done      chan struct{}
}

func (g *slowLister) Glance(ctx context.Context, request gateway.GlanceRequest) ([]gateway.Listed, []gateway.Receipt, error) {
	(<-g.meanwhile)()
	close(g.done)
	return g.Gateway.Glance(ctx, request)
}

func TestS3ListingShowsOneMoment(t *testing.T) {
	g := &slowLister{nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), make(chan func(), 1), make(chan struct{})}
	s := serveS3On(t, httpapi.Config{Gateway: g})
	ann, bob := s.as("ann", "none"), s.as("bob", "none")
	ann.do("PUT", "/tasks/open", "1").ok()
	ann.do("PUT", "/tasks/total", "1").ok()
	g.meanwhile <- func() {
		ann.do("PUT", "/tasks/done", "1").ok()
		ann.do("DELETE", "/tasks/open", "").is(204, "")
		ann.do("PUT", "/tasks/total", "22").ok()
	}
	page := bob.do("GET", "/tasks?list-type=2", "").ok()
	<-g.done
	equal(t, "the keys", page.listed(), "open total")
	equal(t, "the objects of one byte", strings.Count(page.body, "<Size>1</Size>"), 2)
	bob.do("PUT", "/plans/a", "x").is(409, "StaleRead", "'s3://tasks/open'", "'s3://tasks/total'")
}

// A dateless gateway asks for the date of a version that no replica has.
type dateless struct{ *gateway.Gateway }

func (g dateless) Written(ctx context.Context, _ *gateway.Reading) (time.Time, error) {
	return g.Gateway.Written(ctx, new(gateway.Reading))
}

func TestS3MakesUpNoDateForAnObject(t *testing.T) {
	s := serveS3On(t, httpapi.Config{Gateway: dateless{nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}})
	ann, bob := s.as("ann", "none"), s.as("bob", "none")
	ann.do("PUT", "/tasks/open", "1").ok()
	equal(t, "the status of a HEAD", bob.do("HEAD", "/tasks/open", "").status, 503)
	bob.do("GET", "/tasks/open", "").is(503, "ServiceUnavailable")
	equal(t, "a write after it is accepted", bob.do("PUT", "/tasks/open", "2").status == 200, false)
}
