package httpapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"readgate/internal/gateway"
	"readgate/internal/gateway/trashcan"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
)

// A trashSite is an S3 endpoint whose trash a test can see.
type trashSite struct {
	*s3Site
	gateway *gateway.Gateway
}

func serveTrash(t *testing.T, cfg httpapi.Config) trashSite {
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	cfg.Gateway = g
	return trashSite{serveS3On(t, cfg), g}
}

// trashed returns the contents that the trash has of a shard, in order.
func (s trashSite) trashed(shard string) string {
	can, contents := trashcan.Can{Gateway: s.gateway}, []string(nil)
	equal(s.t, "the error of listing the trash", can.Each(s.t.Context(), func(name string) bool { return name == shard }, func(e trashcan.Entry) error {
		doc, err := can.Get(s.t.Context(), e.ID)
		contents = append(contents, fmt.Sprintf("%q", doc.Content))
		return err
	}), nil)
	slices.Sort(contents)
	return strings.Join(contents, " ")
}

func TestAnS3DeletePutsWhatItRemovesInTheTrash(t *testing.T) {
	s := serveTrash(t, httpapi.Config{})
	ann := s.as("ann", "none")
	for _, content := range []string{"", "x", strings.Repeat("long ", 100_000)} {
		name := fmt.Sprint("team/", len(content))
		ann.do("PUT", "/"+name, content).ok()
		s.as(fmt.Sprint("bob", len(content)), "none").do("DELETE", "/"+name, "").is(409, "UnreadTarget")
		ann.do("DELETE", "/"+name, "", `If-Match: "999999"`).is(412, "PreconditionFailed")
		equal(t, "what a delete that failed has left in the trash", s.trashed(name), "")
		for range 2 { // a replay, and then a delete of nothing
			ann.do("DELETE", "/"+name, "", "Amz-Sdk-Invocation-Id: "+name).is(204, "")
		}
		ann.do("DELETE", "/"+name, "").is(204, "")
		equal(t, "whether the trash has it once", s.trashed(name) == fmt.Sprintf("%q", content), true)
	}
}

func TestAgentsSeeNothingOfTheTrash(t *testing.T) {
	s := serveTrash(t, httpapi.Config{})
	ann := s.as("ann", "none")
	version := strings.Trim(ann.do("PUT", "/team/plan", "the secret plan").ok().header.Get("ETag"), `"`)
	ann.do("DELETE", "/team/plan", "").is(204, "")
	equal(t, "the trash", s.trashed("team/plan"), `"the secret plan"`)
	for _, path := range []string{"shards", "shards?prefix=trash/", "search?text=secret", "changes", "session"} {
		for _, session := range []string{"ann", "bob"} {
			body := s.do("GET", "/s/"+session+"/v1/"+path, "").ok().body
			equal(t, "whether this shows the trash: "+body, strings.Contains(body, "trash/"+version) || strings.Contains(body, "secret plan"), false)
		}
	}
	s.do("GET", "/s/ann/v1/shards/%2Ftrash/"+version+"/team/plan", "").want(400, "bad_name")
	s.do("POST", "/s/ann/v1/commits", `{"writes": [{"shard": "copy", "copy": "/trash/`+version+`/team/plan"}]}`).want(400, "bad_name")
}

func TestWhatAToolMovesOntoItselfIsInTheTrash(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveTrash(t, httpapi.Config{ShardMounts: twoBuckets})
	for i, command := range []string{
		"move gate:one gate:two", "move --size-only gate:team gate:one", "move --size-only --fast-list gate:one gate:two", "move --user-agent=other gate:one gate:two",
		"moveto gate:one/TASK gate:team/TASK", "move --disable copy --no-check-dest --s3-no-head gate:one gate:two", "s3cmd",
	} {
		task := fmt.Sprint("open/", i)
		s.do("PUT", annsShards+"team/"+task, "hall").ok()
		if command == "s3cmd" {
			startS3cmd(t, s.s3Site)("ann", "mv", "--add-header=Cache-Control:no-cache", "s3://team/"+task, "s3://team/open/")
		} else {
			equal(t, "the output of "+command, run(s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}, strings.Fields(strings.ReplaceAll(command, "TASK", task))...), "")
		}
		equal(t, "the trash after "+command, s.trashed("team/"+task), `"hall"`)
	}
}

// With --update rclone takes one of two shards of a commit for the newer, and then deletes the source that it has not copied.
func TestWhatRclonesUpdateSkipsIsInTheTrash(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s := startRclone(t), serveTrash(t, httpapi.Config{})
	for i, flag := range []string{"-q", "--user-agent=other", "--disable-http-keep-alives", "--no-traverse", "moveto"} {
		// The pairs are mirror images, and their dates differ in digits that only their sums decide. So rclone copies one and skips the other.
		bucket, sources := fmt.Sprint("team", i), map[string]string{"a": "300", "b": "900"}
		s.do("POST", "/s/ann/v1/commits", strings.ReplaceAll(`{"writes": [{"shard": "team/draft/a", "content": "300"}, {"shard": "team/live/a", "content": "900"},
			{"shard": "team/draft/b", "content": "900"}, {"shard": "team/live/b", "content": "300"}]}`, "team", bucket)).ok()
		commands := []string{"move --update " + flag + " gate:team/draft gate:team/live"}
		if flag == "moveto" {
			commands = []string{"moveto --update gate:team/draft/a gate:team/live/a", "moveto --update gate:team/draft/b gate:team/live/b"}
		}
		for _, command := range commands {
			equal(t, "the output of "+command, run(s3Call{Endpoint: s.url, Session: "ann", Secret: "none"}, strings.Fields(strings.ReplaceAll(command, "team", bucket))...), "")
		}
		copied := 0
		for name, content := range sources {
			equal(t, "the trash after "+flag, s.trashed(bucket+"/draft/"+name), `"`+content+`"`)
			if s.do("GET", annsShards+bucket+"/live/"+name, "").ok().body == content {
				copied++
			}
		}
		equal(t, "how many were copied with "+flag, copied, 1)
	}
}
