package httpapi_test

import (
	"fmt"
	"html"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

var twoBuckets = []httpapi.ShardMount{{Path: "/one/", Folder: "team/"}, {Path: "/two/", Folder: "team/"}}

// writeTwins has ann make two shards of one size in one commit.
func (s *s3Site) writeTwins(folder string) {
	s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "`+folder+`/draft/budget", "content": "300"}, {"shard": "`+folder+`/live/budget", "content": "900"}]}`).ok()
}

func TestS3cmdTellsTheShardsOfOneCommitApart(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	for _, flag := range []string{"--quiet", "--requester-pays"} {
		local := t.TempDir() + "/"
		equal(t, "the output", startS3cmd(t, s)("ann", "--quiet", flag, "sync", "s3://team/", local), "")
		for name, want := range map[string]string{"draft/budget": "300", "live/budget": "900"} {
			got, _ := os.ReadFile(local + name)
			equal(t, name, string(got), want)
		}
	}
}

func TestATagFromS3cmdsListingNamesItsVersion(t *testing.T) {
	ann := serveS3(t, httpapi.Config{}).as("ann", "none")
	ann.writeTwins("team")
	lookalike := ann
	lookalike.tamper = func(r *http.Request) {
		r.Header.Set("User-Agent", "")
		r.Header.Set("Authorization", strings.ReplaceAll(r.Header.Get("Authorization"), ", ", ","))
	}
	tags := regexp.MustCompile(`<ETag>(.*?)<`).FindAllStringSubmatch(html.UnescapeString(lookalike.do("GET", "/team", "").ok().body), -1)
	equal(t, "whether the tags are the same", tags[0][1] == tags[1][1], false)
	ann.do("PUT", "/team/draft/budget", "200", "If-Match: "+tags[0][1]).ok()
	ann.do("PUT", "/team/draft/budget", "100", "If-Match: "+tags[0][1]).is(412, "PreconditionFailed")
}

func TestRcloneTellsTheShardsOfOneCommitApart(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveS3(t, httpapi.Config{})
	for bucket, flag := range map[string]string{"plain": "-q", "renamed": "--user-agent=other"} {
		s.writeTwins(bucket)
		equal(t, "the output", run(s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}, "move", flag, "gate:"+bucket+"/draft", "gate:"+bucket+"/live"), "")
		equal(t, bucket, s.do("GET", annsShards+bucket+"/live/budget", "").ok().body, "300")
	}
}

func TestACopyOntoItsSourceIsRefused(t *testing.T) {
	ann := serveS3(t, httpapi.Config{ShardMounts: twoBuckets}).as("ann", "none")
	const source, replace = "X-Amz-Copy-Source: one/%61", "X-Amz-Metadata-Directive: REPLACE"
	ann.do("PUT", "/one/a", "text").ok()
	for _, path := range []string{"/one/a", "/two/a", "/team/a"} {
		ann.do("PUT", path, "", source).is(400, "InvalidRequest", "itself")
	}
	ann.do("PUT", "/two/a", "", source, replace).is(400, "InvalidRequest", "itself")
	ann.do("PUT", "/one/a", "", source, replace, "Content-Type: text/csv").ok()
	equal(t, "the new type", ann.do("GET", "/one/a", "").ok().header.Get("Content-Type"), "text/csv")
	ann.do("PUT", "/one/a", "", source, replace, "User-Agent: aws-cli/2.9.19 command/s3.mv").is(400, "InvalidRequest", "itself")
}

func TestRcloneDoesNotMoveAShardOntoItself(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveS3(t, httpapi.Config{ShardMounts: twoBuckets})
	ann := s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}
	s.do("PUT", annsShards+"team/open/task", "hall").ok()
	for _, command := range []string{"move gate:one gate:two", "move --size-only gate:team gate:one", "move --size-only --fast-list gate:one gate:two", "moveto gate:one/open/task gate:team/open/task",
		"move --disable copy --no-check-dest --s3-no-head gate:one gate:two"} {
		got := run(ann, strings.Fields(command)...)
		equal(t, command+": "+got, strings.Contains(got, "under two names") && strings.Contains(got, "exit status"), true)
		s.do("GET", annsShards+"team/open/task", "").ok()
	}
	equal(t, "the output of a real move", run(ann, "move", "gate:one/open", "gate:two/done"), "")
	equal(t, "what is left", run(ann, "lsf", "-R", "--files-only", "gate:team"), "done/task\n")
}

func TestRclonesLookAtOneNodeStopsItsDeleteAtAnother(t *testing.T) {
	nodes := nodetest.Start(t, nodetest.Options{Nodes: 3}).Nodes
	at := func(i int) signer {
		return serveS3On(t, httpapi.Config{Gateway: nodes[i].Gateway(), ShardMounts: twoBuckets}).as("ann", "none")
	}
	const rclone = "User-Agent: rclone/v1.73.3"
	here, there := at(0), at(1)
	here.do("PUT", "/one/task", "hall").ok()
	here.do("HEAD", "/two/task", "", rclone).ok()
	// A roll call leaves out a slow node, so the condition keeps the shard until that one has been heard.
	for began := time.Now(); ; {
		if a := there.do("DELETE", "/one/task", "", rclone, "If-None-Match: *"); a.status != 412 || time.Since(began) > 30*time.Second {
			a.is(400, "InvalidRequest", "under two names")
			break
		}
	}
	there.do("DELETE", "/two/task", "", rclone).is(204, "")
}

func TestRcloneLeavesAnUnchangedObjectAlone(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "team/budget", "content": "900"}]}`).ok()
	before := s.do("GET", annsShards+"team/budget", "").ok().header.Get("ETag")
	equal(t, "the error of writing", os.WriteFile(local+"/budget", []byte("900"), 0o600), nil)
	for _, session := range []string{"ann", "bob", "cy"} {
		equal(t, "the error of writing", os.WriteFile(local+"/"+session+".json", []byte("{}"), 0o600), nil)
		equal(t, "the output", run(s3Call{Endpoint: s.url, Session: session, Secret: "none"}, "sync", local, "gate:team"), "")
		equal(t, "the tag", s.do("GET", annsShards+"team/budget", "").ok().header.Get("ETag"), before)
	}
}

func TestARangeOfAnotherVersionGetsTheWhole(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	ann := s.as("ann", "none")
	old := ann.do("PUT", "/team/pay", "ann: 900").ok().header.Get("ETag")
	current := ann.do("PUT", "/team/pay", "bob: 300").ok().header.Get("ETag")
	date := ann.do("HEAD", "/team/pay", "").ok().header.Get("Last-Modified")
	for _, validator := range []string{old, "W/" + current, date, "*"} {
		for _, part := range []string{"Range: bytes=5-", "Range: bytes=99-", "Range: bytes=-3"} {
			equal(t, validator, ann.do("GET", "/team/pay", "", part, "If-Range: "+validator).ok().body, "bob: 300")
			equal(t, validator, s.do("GET", annsShards+"team/pay", "", part, "If-Range: "+validator).ok().body, "bob: 300")
		}
	}
	equal(t, "the rest", ann.do("GET", "/team/pay", "", "Range: bytes=5-", "If-Range: "+current).is(206, "").body, "300")
}

func TestAnRcloneWithAnotherNameMovesAShardOntoItself(t *testing.T) {
	ann := serveS3(t, httpapi.Config{ShardMounts: twoBuckets}).as("ann", "none")
	const renamed = "User-Agent: other"
	ann.do("PUT", "/one/task", "hall").ok()
	ann.do("HEAD", "/one/task", "", renamed).ok()
	ann.do("HEAD", "/two/task", "", renamed).ok()
	status := ann.do("DELETE", "/one/task", "", renamed).status
	knownbug.Open(t, "move-between-two-names", status == 400, "the delete got %d", status)
}

// These are the moves that no node can stop. For the plain one, see TestRclonesMoveOfAFolderDropsNoTwin.
func TestRcloneUpdatesBetweenTheShardsOfOneCommit(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveS3(t, httpapi.Config{})
	ann := s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}
	// Each pair is followed by its mirror image. The dates of these contents differ in digits that only their sums decide, so one of the two is always copied.
	pairs := [][2]string{{"300", "900"}, {"900", "300"}, {"a stub", "a longer text"}, {"a longer text", "a stub"}}
	dropped := 0
	for bucket, flag := range map[string]string{"renamed": "--user-agent=other", "closing": "--disable-http-keep-alives", "single": ""} {
		var writes []string
		for i, pair := range pairs {
			target := fmt.Sprint(i)
			if flag == "" {
				target += ".final"
			}
			writes = append(writes, fmt.Sprintf(`{"shard": "%s/draft/%d", "content": %q}, {"shard": "%s/live/%s", "content": %q}`, bucket, i, pair[0], bucket, target, pair[1]))
		}
		s.do("POST", "/s/ann/v1/commits", `{"writes": [`+strings.Join(writes, ",")+`]}`).ok()
		if flag != "" {
			equal(t, "the output", run(ann, "move", "--update", flag, "gate:"+bucket+"/draft", "gate:"+bucket+"/live"), "")
		}
		copied := make([]bool, len(pairs))
		for i, pair := range pairs {
			target := fmt.Sprintf("%s/live/%d", bucket, i)
			if flag == "" {
				target += ".final"
				equal(t, "the output", run(ann, "moveto", "--update", fmt.Sprintf("gate:%s/draft/%d", bucket, i), "gate:"+target), "")
			}
			got := s.do("GET", annsShards+target, "").ok().body
			if copied[i] = got == pair[0]; !copied[i] {
				equal(t, target, got, pair[1])
				dropped++
			}
		}
		for i := 0; i < len(pairs); i += 2 {
			equal(t, fmt.Sprintf("whether %q was copied either way in %s", pairs[i], bucket), copied[i] || copied[i+1], true)
		}
	}
	knownbug.Open(t, "rclone-update-drops-twin", dropped == 0, "%d sources were not copied", dropped)
}

const rclonesName = "User-Agent: rclone/v1.73.3"

func (s signer) mtime(path string) string {
	return s.do("HEAD", path, "", rclonesName).ok().header.Get("X-Amz-Meta-Mtime")
}

func TestAVersionsDateNeverChanges(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	ann := s.as("ann", "none")
	for _, folder := range []string{"draft", "live", "draft", "live"} {
		path := "/team/" + folder + "/budget"
		equal(t, path, ann.mtime(path), s.as("only-"+folder, "none").mtime(path))
	}
}

func TestAllNodesShowOneDateForAVersion(t *testing.T) {
	var sites []*s3Site
	for _, n := range nodetest.Start(t, nodetest.Options{Nodes: 3}).Nodes {
		sites = append(sites, serveS3On(t, httpapi.Config{Gateway: n.Gateway()}))
	}
	sites[0].writeTwins("team")
	first := sites[0].as("ann", "none")
	draft, live := first.mtime("/team/draft/budget"), first.mtime("/team/live/budget")
	equal(t, "whether two contents have one date", draft == live, false)
	for _, s := range sites[1:] {
		ann := s.as("ann", "none")
		equal(t, "the date that is now asked for first", ann.mtime("/team/live/budget"), live)
		equal(t, "the other date", ann.mtime("/team/draft/budget"), draft)
	}
}

func TestTheDateOfADownloadHidesItFromALaterUpdate(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	s.writeTwins("team")
	skipped := 0
	for source, target := range map[string]string{"draft": "live", "live": "draft"} {
		if s.as("download-"+source, "none").mtime("/team/"+source+"/budget") <= s.as("upload-"+source, "none").mtime("/team/"+target+"/budget") {
			skipped++
		}
	}
	knownbug.Open(t, "rclone-update-drops-twin", skipped == 0, "%d of 2 uploads would be skipped", skipped)
}

func TestAToolDoesNotDeleteWhatItHasCopiedOntoItself(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	ann := s.as("ann", "none")
	const aws = "User-Agent: aws-cli/1.29.0 botocore/1.31.0"
	ann.do("PUT", "/team/done/task", "hall").ok()
	if !testing.Short() {
		got := startS3cmd(t, s)("ann", "mv", "--add-header=Cache-Control:no-cache", "s3://team/done/task", "s3://team/done/")
		equal(t, got, strings.Contains(got, "already in place"), true)
	}
	ann.do("PUT", "/team/done/plan", "hall").ok()
	ann.do("PUT", "/team/done/plan", "", aws, "X-Amz-Copy-Source: team/done/plan", "X-Amz-Metadata-Directive: REPLACE").ok()
	ann.do("DELETE", "/team/done/plan", "", aws).is(400, "InvalidRequest", "already in place")
	ann.do("DELETE", "/team/done/plan", "", "User-Agent: aws-cli/2.9.19 command/s3.rm").is(204, "")
}

func TestASlowRcloneThatCannotBeFollowedDoesNotMoveAShardOntoItself(t *testing.T) {
	t.Parallel()
	ann := serveS3(t, httpapi.Config{ShardMounts: twoBuckets}).as("ann", "none")
	ann.do("PUT", "/one/task", "hall").ok()
	ann.tamper = func(r *http.Request) { r.Close = true }
	ann.do("GET", "/one", "", rclonesName).ok()
	ann.do("GET", "/two", "", rclonesName).ok()
	time.Sleep(5100 * time.Millisecond)
	ann.do("DELETE", "/one/task", "", rclonesName).is(400, "InvalidRequest", "under two names")
	ann.do("GET", "/one", "", rclonesName).ok()
	ann.do("DELETE", "/one/task", "", rclonesName).is(204, "")
}

func TestRcloneMovesAFolderToItsParentByAnotherPath(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveS3(t, httpapi.Config{ShardMounts: twoBuckets})
	s.do("PUT", annsShards+"team/open/task", "hall").ok()
	equal(t, "the output", run(s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}, "move", "--fast-list", "gate:one/open", "gate:two"), "")
	s.do("GET", annsShards+"team/task", "").ok()
}

func TestTwoNamesOfTheEndpointMakeNoSecondPath(t *testing.T) {
	s := serveS3(t, httpapi.Config{ShardMounts: twoBuckets})
	ann, aliased := s.as("ann", "none"), *s
	site := *s.site
	site.url = strings.Replace(s.url, "127.0.0.1", "localhost", 1)
	aliased.site = &site
	ann.do("PUT", "/one/task", "hall").ok()
	aliased.as("ann", "none").do("HEAD", "/one/task", "", rclonesName).ok()
	ann.do("DELETE", "/one/task", "", rclonesName).is(204, "")
}

func TestANewConnectionDoesNotDeleteWhatWasJustCopiedOntoItself(t *testing.T) {
	ann := serveS3(t, httpapi.Config{}).as("ann", "none")
	const aws = "User-Agent: aws-cli/1.29.0 botocore/1.31.0"
	for try := 0; ; try++ {
		name := fmt.Sprint("team/plan", try)
		ann.do("PUT", "/"+name, "hall").ok()
		began := time.Now()
		ann.do("PUT", "/"+name, "", aws, "X-Amz-Copy-Source: "+name, "X-Amz-Metadata-Directive: REPLACE").ok()
		ann.client.CloseIdleConnections()
		time.Sleep(100 * time.Millisecond)
		if a := ann.do("DELETE", "/"+name, "", aws); time.Since(began) < 5*time.Second { // a later one is allowed
			a.is(400, "InvalidRequest", "already in place")
			return
		}
	}
}

// Under its own name its delete is refused: see TestRcloneDoesNotDeleteATwinThatItsMoveSkipped.
func TestRcloneUpdatesWithoutListingTheTarget(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveS3(t, httpapi.Config{})
	dropped := 0
	for source, target := range map[string]string{"one/draft": "one/live", "two/live": "two/draft"} {
		bucket, _, _ := strings.Cut(source, "/")
		s.writeTwins(bucket)
		want := s.do("GET", annsShards+source+"/budget", "").ok().body
		equal(t, "the output", run(s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}, "move", "--update", "--no-traverse", "--user-agent=other", "gate:"+source, "gate:"+target), "")
		if s.do("GET", annsShards+target+"/budget", "").ok().body != want {
			dropped++
		}
	}
	knownbug.Open(t, "rclone-update-asks-target-first", dropped == 0, "%d of 2 sources were not copied", dropped)
}
