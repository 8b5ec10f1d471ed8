package httpapi_test

import (
	"html"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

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
	knownbug.Open(t, "aws-sync-skips-twin", skipped == 0, "%d of 2 uploads would be skipped", skipped)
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
