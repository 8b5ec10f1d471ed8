package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

const asRclone = "User-Agent: rclone/v1.60.1"

// makeListingStale leaves bob with a stale listing of team/, for which he has not been rejected.
func (s *s3Site) makeListingStale() {
	s.do("GET", "/s/bob/v1/shards?prefix=team/", "").ok()
	s.do("PUT", "/s/bob/v1/shards/notes", "the hall is free").ok()
	s.do("PUT", annsShards+"team/hall-ann", "mine").ok()
	s.client.CloseIdleConnections()
}

func (s *s3Site) rejectBob() {
	s.t.Helper()
	s.do("PUT", "/s/bob/v1/shards/notes", "the hall is mine").want(409, api.StaleRead)
	s.client.CloseIdleConnections()
}

func TestARunWhoseUploadIsRefusedReplacesNothing(t *testing.T) {
	for name, upload := range map[string]func(signer){
		"in parts": func(s signer) { s.do("POST", "/team/big?uploads", "", asRclone).is(501, "NotImplemented") },
		"with a wrong sum": func(s signer) {
			s.do("PUT", "/team/a", "a", asRclone, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==").is(400, "BadDigest")
		},
	} {
		for connection := range 2 {
			t.Run(fmt.Sprint(name, " on connection ", connection), func(t *testing.T) {
				cfg := httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}
				run := []signer{serveS3On(t, cfg).as("bob", "none"), serveS3On(t, cfg).as("bob", "none")}
				run[0].makeListingStale()
				run[0].rejectBob()
				run[0].do("GET", "/team", "", asRclone).ok()
				upload(run[connection])
				run[0].client.CloseIdleConnections()
				run[0].rejectBob()
			})
		}
	}
}

func TestAListingThatMayBeHiddenSparesNoRejection(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	for name, run := range map[string]func(t *testing.T, s *s3Site, local string) string{
		"a dry run of rclone": func(t *testing.T, s *s3Site, local string) string {
			return startRclone(t)(s3Call{Endpoint: s.url, Session: "bob", Secret: "none"}, "copy", "--dry-run", "--progress", local, "gate:team")
		},
		"a dry run of aws": func(t *testing.T, s *s3Site, local string) string {
			return startTool(t, "aws", "--endpoint-url", s.url, "s3")("bob", "sync", "--dryrun", local, "s3://team/")
		},
		"a dry run of s3cmd": func(t *testing.T, s *s3Site, local string) string {
			return startS3cmd(t, s)("bob", "sync", "--dry-run", local, "s3://team/")
		},
		"a connection for each request": func(t *testing.T, s *s3Site, local string) string {
			return startS3cmd(t, s)("bob", "sync", "--no-connection-pooling", local, "s3://team/")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, local := serveS3(t, httpapi.Config{}), t.TempDir()+"/"
			equal(t, "the error of writing", os.WriteFile(local+"hall-bob", []byte("mine"), 0o600), nil)
			s.makeListingStale()
			got := run(t, s, local)
			equal(t, got, strings.Contains(got, "hall-bob") || strings.Contains(got, "StaleRead"), true)
			s.do("HEAD", "/s/cy/v1/shards/team/hall-bob", "").want(404, "")
			s.rejectBob()
			s.as("bob", "none").do("GET", "/team", "", asRclone).ok()
			s.client.CloseIdleConnections()
			s.awaitNothingStale("bob")
		})
	}
}

func TestTheCloseOfAnIdleConnectionEndsNoRun(t *testing.T) {
	s := serveS3(t, httpapi.Config{ToolExit: time.Nanosecond})
	s.makeListingStale()
	s.rejectBob()
	s.as("bob", "none").do("GET", "/team", "", asRclone).ok()
	s.client.CloseIdleConnections()
	s.rejectBob()
}

func TestANodeThatStopsEndsNoRun(t *testing.T) {
	cfg := httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}
	var stopping *httpapi.Server
	here, there := serveS3On(t, cfg, func(server *httpapi.Server) { stopping = server }), serveS3On(t, cfg)
	there.makeListingStale()
	there.rejectBob()
	here.as("bob", "none").do("GET", "/team", "", asRclone).ok()
	here.as("bob", "none").do("HEAD", "/team/hall-ann", "", asRclone).ok()
	equal(t, "the error of stopping", stopping.Shutdown(t.Context()), nil)
	there.rejectBob()
}

// The last of these programs sends all that s3cmd does.
func TestAProgramWithNoNameGetsThroughByReadingAgain(t *testing.T) {
	for _, order := range [][]string{
		{"Authorization", "X-Amz-Content-Sha256", "X-Amz-Date"},
		{"Accept-Encoding", "X-Amz-Content-Sha256", "X-Amz-Date", "Authorization"},
		{"Accept-Encoding", "Authorization", "X-Amz-Date", "X-Amz-Content-Sha256"},
		{"Accept-Encoding", "Authorization", "X-Amz-Content-Sha256", "X-Amz-Date"},
	} {
		s := serveS3(t, httpapi.Config{})
		c, err := net.Dial("tcp", s.addr)
		equal(t, "the error of dialing", err, nil)
		t.Cleanup(func() { _ = c.Close() })
		answers, now := bufio.NewReader(c), time.Now().UTC().Format("20060102T150405Z")
		headers := map[string]string{
			"Accept-Encoding": "identity", "X-Amz-Content-Sha256": "UNSIGNED-PAYLOAD", "X-Amz-Date": now,
			"Authorization": "AWS4-HMAC-SHA256 Credential=bob/" + now[:8] + "/us-east-1/s3/aws4_request,SignedHeaders=host;x-amz-content-sha256;x-amz-date,Signature=" + strings.Repeat("0", 64),
		}
		bob := func(method string, want int) {
			t.Helper()
			head := method + " /team/task HTTP/1.1\r\nHost: " + s.addr + "\r\nContent-Length: 0\r\n"
			for _, name := range order {
				head += name + ": " + headers[name] + "\r\n"
			}
			_, _ = io.WriteString(c, head+"\r\n")
			resp, err := http.ReadResponse(answers, nil)
			equal(t, fmt.Sprint("the status of ", method, " with ", order), answerOf(t, resp, err).status, want)
		}
		s.do("PUT", annsShards+"team/task", "old").ok()
		bob("GET", 200)
		bob("PUT", 200)
		s.do("GET", annsShards+"team/task", "").ok()
		s.do("PUT", annsShards+"team/task", "new").ok()
		if order[1] == "Authorization" && order[3] == "X-Amz-Date" {
			bob("PUT", 409)
		}
		bob("GET", 200)
		bob("PUT", 200)
	}
}

func TestARejectedToolListsAgainThoughTheFolderHasChangedSince(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.makeListingStale()
	s.rejectBob()
	s.do("PUT", annsShards+"team/later", "more").ok()
	s.client.CloseIdleConnections()
	s.as("bob", "none").do("GET", "/team", "", asRclone).ok()
	s.client.CloseIdleConnections()
	s.awaitNothingStale("bob")
}

// Neither a proxy's connection nor one for each request shows a run.
func TestATransferThatCannotBeFollowedListsAgainAfterARejection(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.makeListingStale()
	s.rejectBob()
	sync := func(path string) {
		s.as("bob", "none").do("GET", path, "", "User-Agent: aws-cli/2.9.19 command/s3.sync", "Connection: close").ok()
	}
	sync("/team")
	s.rejectBob() // it has shown nothing
	sync("/team")
	sync("/team/hall-ann")
	s.awaitNothingStale("bob")
}

func TestAFetchOfAKnownNameDoesNotShowATransfersListing(t *testing.T) {
	for name, fetched := range map[string]string{"its own": "mine", "one that was listed": "old", "one that was rewritten": "edited"} {
		t.Run(name, func(t *testing.T) {
			s := serveS3(t, httpapi.Config{})
			s.do("PUT", annsShards+"team/edited", "1").ok()
			s.do("PUT", annsShards+"team/old", "1").ok()
			s.do("GET", "/s/bob/v1/shards?prefix=team/", "").ok()
			s.do("PUT", "/s/bob/v1/shards/notes", "the hall is free").ok()
			if fetched == "mine" {
				s.do("PUT", "/s/bob/v1/shards/team/mine", "1").ok()
			}
			s.do("PUT", annsShards+"team/edited", "2").ok()
			s.do("PUT", annsShards+"team/hall-ann", "mine").ok()
			s.as("bob", "none").do("GET", "/team", "", "User-Agent: aws-cli/2.9.19 command/s3.sync", "Connection: close").ok()
			s.do("GET", "/s/bob/v1/shards/team/"+fetched, "").ok()
			s.rejectBob() // which waits for the listing to be settled
		})
	}
}

// The uploads go to another server than the reads, as through a load balancer.
func TestARejectedUploadPassesOnlyAfterItsRunHasEnded(t *testing.T) {
	const saved, savedAgain = "X-Amz-Meta-Mtime: 1700000000.5", "X-Amz-Meta-Mtime: 1700000009.5"
	for name, c := range map[string]struct {
		exit       time.Duration
		ends       bool
		date       string
		status     int
		code, text string
	}{
		"a mount that retries":                       {time.Hour, false, saved, 412, "PreconditionFailed", "ann's"},
		"a mount that has closed an idle connection": {time.Nanosecond, true, saved, 412, "PreconditionFailed", "ann's"},
		"a file that is saved again":                 {time.Hour, false, savedAgain, 200, "", "bob's"},
		"a command that is run again":                {time.Hour, true, saved, 200, "", "bob's"},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway(), ToolExit: c.exit}
			s, run := serveS3On(t, cfg), serveS3On(t, cfg).as("bob", "none")
			s.do("PUT", annsShards+"team/tasks", "one").ok()
			s.do("GET", "/s/bob/v1/shards/team/tasks", "").ok()
			s.do("PUT", annsShards+"team/tasks", "ann's").ok()
			for range 2 {
				run.do("PUT", "/team/tasks", "bob's", asRclone, saved).is(409, "StaleRead")
			}
			if c.ends {
				run.client.CloseIdleConnections()
			}
			s.do("GET", "/s/bob/v1/shards/team/tasks", "").ok()
			s.awaitNothingStale("bob")
			a := run.do("PUT", "/team/tasks", "bob's", asRclone, c.date)
			for began := time.Now(); c.ends && a.status != c.status && c.status == 200 && time.Since(began) < time.Minute; { // the close has yet to be seen
				run.client.CloseIdleConnections()
				time.Sleep(100 * time.Millisecond)
				a = run.do("PUT", "/team/tasks", "bob's", asRclone, c.date)
			}
			a.is(c.status, c.code)
			equal(t, "the shard", s.do("GET", annsShards+"team/tasks", "").body, c.text)
		})
	}
}

func TestAnUploadThatWaitedInAMountsQueueIsRejected(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.do("PUT", annsShards+"team/tasks", "one").ok()
	s.do("GET", "/s/bob/v1/shards/team/tasks", "").ok()
	s.do("PUT", annsShards+"team/tasks", "ann's").ok()
	saved := fmt.Sprint("X-Amz-Meta-Mtime: ", time.Now().Unix()-1)
	s.rejectBob() // for some other write, so that his next fetch replaces the stale read
	s.do("GET", "/s/bob/v1/shards/team/tasks", "").ok()
	s.awaitNothingStale("bob")
	status := s.as("bob", "none").do("PUT", "/team/tasks", "bob's", asRclone, saved).status
	knownbug.Open(t, "queued-upload-outlives-reread", status != 200, "a file that was saved before the fetch got %d", status)
}
