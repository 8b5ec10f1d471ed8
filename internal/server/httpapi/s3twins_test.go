package httpapi_test

import (
	"bufio"
	"encoding/xml"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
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
	listsTeam     = "GET /team?delimiter=/"
	comparesTwins = "HEAD /team/draft/budget, HEAD /team/live/budget"
)

func TestRcloneDoesNotDeleteATwinThatItsMoveSkipped(t *testing.T) {
	for name, requests := range map[string]string{
		"the source first": listsDraft + listsLive + comparesTwins,
		"the target first": listsDraft + "HEAD /team/live/budget, HEAD /team/draft/budget",
	} {
		t.Run(name, func(t *testing.T) {
			s := serveS3(t, httpapi.Config{})
			s.writeTwins("team")
			ann := s.inOneRun()
			for range 3 { // it tries again by itself
				ann.asRclone(requests)
				ann.do("DELETE", "/team/draft/budget", "", rclonesName).is(400, "InvalidRequest", "has not copied", "--update")
			}
			equal(t, "the source", s.do("GET", annsShards+"team/draft/budget", "").ok().body, "300")
		})
	}
}

func TestRcloneDeletesATwinOnPurpose(t *testing.T) {
	const move = listsDraft + listsLive + comparesTwins
	for name, requests := range map[string]string{
		"move":                   move + ", PUT /team/live/budget team/draft/budget",
		"backup":                 move + ", PUT /team/old/budget team/draft/budget",
		"download":               move + ", GET /team/draft/budget",
		"bisync of both":         listsTeam + "," + move,
		"delete by names":        comparesTwins,
		"delete of one's folder": listsDraft + "HEAD /team/draft/budget",
	} {
		t.Run(name, func(t *testing.T) {
			s := serveS3(t, httpapi.Config{})
			s.writeTwins("team")
			ann := s.inOneRun()
			ann.asRclone(requests)
			ann.do("DELETE", "/team/draft/budget", "", rclonesName).is(204, "")
		})
	}
}

func TestRcloneDeletesATwinWhoseCopyNoNodeReports(t *testing.T) {
	nodes := nodetest.Start(t, nodetest.Options{Nodes: 3}).Nodes
	here, there := serveS3On(t, httpapi.Config{Gateway: nodes[0].Gateway()}), serveS3On(t, httpapi.Config{Gateway: nodes[1].Gateway()})
	here.writeTwins("team")
	ann := here.inOneRun()
	ann.asRclone(listsDraft + listsLive + comparesTwins)
	there.as("ann", "none").do("PUT", "/team/live/budget", "300").ok()
	ann.do("DELETE", "/team/draft/budget", "", rclonesName).is(204, "")
}

func TestRcloneDoesNotMoveAFolderBetweenTwoRemotesForIt(t *testing.T) {
	for {
		s := serveS3(t, httpapi.Config{})
		s.writeTwins("team")
		source, target, began := s.inOneRun(), s.inOneRun(), time.Now()
		source.asRclone(listsTeam)
		if target.asRclone(listsTeam); time.Since(began) >= 5*time.Second { // those are no move's
			continue
		}
		source.asRclone("HEAD /team/draft/budget")
		target.asRclone("HEAD /team/draft/budget")
		source.do("DELETE", "/team/draft/budget", "", rclonesName).is(400, "InvalidRequest", "two remotes")
		return
	}
}

func TestRcloneDeletesAtItsSecondTry(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	first, second := s.inOneRun(), s.inOneRun()
	first.asRclone(listsDraft + "HEAD /team/draft/budget")
	second.asRclone(listsDraft + "HEAD /team/draft/budget")
	second.do("DELETE", "/team/draft/budget", "", rclonesName).is(204, "")
}

// lingering returns an endpoint whose connections to the site last as long as the test, even if a client on a busy machine renews its own.
func (s *s3Site) lingering(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	equal(t, "the error of listening", err, nil)
	t.Cleanup(func() { _ = l.Close() })
	done := t.Context().Done()
	relay := func(client net.Conn) {
		defer func() { _ = client.Close() }()
		server, err := net.Dial("tcp", s.addr)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, client)
			<-done
			_ = server.Close()
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := l.Accept(); err == nil; client, err = l.Accept() {
			go relay(client)
		}
	}()
	return "http://" + l.Addr().String()
}

// refusesToDrop checks that a move has failed by that refusal, and by nothing else.
func refusesToDrop(t *testing.T, output string) {
	t.Helper()
	equal(t, "whether this has the refusal: "+output, strings.Contains(output, "has not copied"), true)
	for line := range strings.Lines(output) {
		if !strings.Contains(line, "has not copied") && !strings.HasPrefix(line, "\tstatus code: 400,") && !strings.HasPrefix(line, "exit status ") {
			t.Errorf("rclone also said %q", line)
		}
	}
}

func TestRclonesMoveOfAFolderDropsNoTwin(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveS3(t, httpapi.Config{})
	// The pairs are mirror images, so rclone copies one and skips the other.
	s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "team/draft/a", "content": "300"}, {"shard": "team/live/a", "content": "900"},
		{"shard": "team/draft/b", "content": "900"}, {"shard": "team/live/b", "content": "300"}]}`).ok()
	refusesToDrop(t, run(s3Call{Endpoint: s.lingering(t), Session: "ann", Secret: "none"}, "move", "-q", "--update", "gate:team/draft", "gate:team/live"))
	moved := 0
	for name, content := range map[string]string{"a": "300", "b": "900"} {
		got := s.do("GET", "/s/bob/v1/shards/team/draft/"+name, "")
		if got.status == 404 {
			got = s.do("GET", "/s/bob/v1/shards/team/live/"+name, "")
			moved++
		}
		equal(t, "what is left of the source "+name, got.ok().body, content)
	}
	equal(t, "how many were moved", moved, 1)
}

// These are the requests of sync --max-age from live to draft, if a filter on sizes leaves out the source.
func TestRcloneDeletesATwinThatItHasOnlyFiltered(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	ann := s.inOneRun()
	ann.asRclone(listsLive + listsDraft + comparesTwins)
	status := ann.do("DELETE", "/team/draft/budget", "", rclonesName).status
	knownbug.Open(t, "rclone-cannot-delete-twin", status == 204, "the delete got %d", status)
}
