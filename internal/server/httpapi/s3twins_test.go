package httpapi_test

import (
	"bufio"
	"encoding/xml"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

// The AWS CLI's sync copies an object only if a listing shows it with another size than its target, or a later date.
func TestAListingLetsTheAWSCLISyncTheShardsOfOneCommit(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	var listing struct {
		Contents []struct {
			Size         int
			LastModified time.Time
		}
	}
	body := s.as("ann", "none").do("GET", "/team?list-type=2", "").ok().body
	if err := xml.Unmarshal([]byte(body), &listing); err != nil || len(listing.Contents) != 2 {
		t.Fatalf("%v in %s", err, body)
	}
	draft, live := listing.Contents[0], listing.Contents[1]
	knownbug.Open(t, "aws-sync-skips-twin", draft.Size != live.Size || draft.LastModified.After(live.LastModified), "%v would not be copied over %v", draft, live)
}

// A pinnedConn sends all requests on one connection. A Transport may renew its own on a busy machine, which would end a tool's run.
type pinnedConn struct {
	net.Conn
	answers *bufio.Reader
}

func (c pinnedConn) RoundTrip(req *http.Request) (*http.Response, error) {
	if err := req.Write(c); err != nil {
		return nil, err
	}
	return http.ReadResponse(c.answers, req)
}

// inOneRun returns ann's client for a run that lasts as long as the test.
func (s *s3Site) inOneRun() signer {
	c, err := net.Dial("tcp", s.addr)
	equal(s.t, "the error of dialing", err, nil)
	s.t.Cleanup(func() { _ = c.Close() })
	pinned := *s.site
	pinned.client = &http.Client{Transport: pinnedConn{c, bufio.NewReader(c)}}
	return (&s3Site{&pinned}).as("ann", "none")
}

// asRclone sends requests such as "HEAD /team/plan", which are joined by commas. A copy's third word is its source.
func (s signer) asRclone(requests string) {
	s.t.Helper()
	for request := range strings.SplitSeq(requests, ",") {
		words, headers := strings.Fields(request), []string{rclonesName}
		if len(words) > 2 {
			headers = append(headers, "X-Amz-Copy-Source: "+words[2])
		}
		s.do(words[0], words[1], "", headers...).ok()
	}
}

const (
	listsDraft    = "GET /team?delimiter=/&prefix=draft/,"
	listsLive     = "GET /team?delimiter=/&prefix=live/,"
	comparesTwins = "HEAD /team/draft/budget, HEAD /team/live/budget"
)

// These are the requests of sync --max-age from live to draft, if a filter on sizes leaves out the source.
func TestRcloneDeletesATwinThatItHasOnlyFiltered(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	ann := s.inOneRun()
	ann.asRclone(listsLive + listsDraft + comparesTwins)
	ann.do("DELETE", "/team/draft/budget", "", rclonesName).is(204, "")
}
