package httpapi_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

func TestRclonesChecksumSeesAnEditOfTheSameSize(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	bob := s3Call{Endpoint: s.url, Session: "bob", Secret: "none"}
	for _, c := range []struct{ content, flag string }{{"900", "-q"}, {"300", "-q"}, {"200", "--user-agent=other"}} {
		equal(t, "the error of writing", os.WriteFile(filepath.Join(local, "budget"), []byte(c.content), 0o600), nil)
		equal(t, "the output", run(bob, "sync", "--checksum", c.flag, local, "gate:team"), "")
		equal(t, "the budget", s.do("GET", annsShards+"team/budget", "").ok().body, c.content)
	}
}

// A tool runs one command in a session, and returns its output, with its error if it failed.
type tool func(session string, arguments ...string) string

// startTool returns a program that is given the endpoint and a session by flags and variables.
func startTool(t *testing.T, program string, flags ...string) tool {
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	environment := s3Environment(t)
	return func(session string, arguments ...string) string {
		cmd := exec.CommandContext(t.Context(), program, slices.Concat(flags, arguments)...)
		cmd.Env = append([]string{"AWS_ACCESS_KEY_ID=" + session, "AWS_SECRET_ACCESS_KEY=none"}, environment...)
		output, err := cmd.CombinedOutput()
		if err != nil {
			return string(output) + err.Error()
		}
		return string(output)
	}
}

func startS3cmd(t *testing.T, s *s3Site) tool {
	return startTool(t, "s3cmd", "--config", os.DevNull, "--no-ssl", "--host", s.addr, "--host-bucket", s.addr, "--region", "us-east-1")
}

func TestAToolsOwnListingHelpsNoWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	for name, start := range map[string]func(*testing.T, *s3Site) (run tool, list, upload, root string){
		"rclone": func(t *testing.T, s *s3Site) (tool, string, string, string) {
			run := startRclone(t)
			return func(session string, arguments ...string) string {
				return run(s3Call{Endpoint: s.url, Session: session, Secret: "none"}, arguments...)
			}, "lsf", "copy", "gate:"
		},
		"aws": func(t *testing.T, s *s3Site) (tool, string, string, string) {
			return startTool(t, "aws", "--endpoint-url", s.url, "s3"), "ls --recursive", "sync", "s3://"
		},
		"s3cmd": func(t *testing.T, s *s3Site) (tool, string, string, string) {
			return startS3cmd(t, s), "ls --recursive", "sync", "s3://"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, local := serveS3(t, httpapi.Config{}), t.TempDir()+"/"
			run, list, upload, root := start(t, s)
			bob := func(want, command string, arguments ...string) {
				t.Helper()
				if got := run("bob", append(strings.Fields(command), arguments...)...); !strings.Contains(got, want) {
					t.Fatalf("%s %s: got %q, want %q", command, arguments, got, want)
				}
			}
			equal(t, "the error of writing", os.WriteFile(local+"hall-bob", []byte("mine"), 0o600), nil)
			s.do("PUT", annsShards+"team/food-ann", "mine").ok()
			bob("food-ann", list, root+"team/")
			s.do("PUT", "/s/bob/v1/shards/notes", "the hall is free").ok()
			s.do("PUT", annsShards+"team/hall-ann", "mine").ok()
			for range 2 {
				bob("StaleRead", upload, local, root+"team/")
			}
			s.do("PUT", "/s/bob/v1/shards/notes", "the hall is mine").want(409, api.StaleRead)
			bob("hall-ann", list, root+"team/")
			s.awaitNothingStale("bob")
			bob("", upload, local, root+"team/")
			equal(t, "the upload", s.do("GET", "/s/cy/v1/shards/team/hall-bob", "").ok().body, "mine")
		})
	}
}

// awaitNothingStale waits until a tool's end has been noted, however slow the machine is.
func (s *site) awaitNothingStale(session string) {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		a := s.do("GET", "/s/"+session+"/v1/session", "").ok()
		if !strings.Contains(a.body, `"current"`) {
			return
		} else if time.Since(began) > time.Minute {
			s.t.Fatalf("reads are still stale: %s", a.body)
		}
	}
}

func TestRcloneFailsOnAnObjectThatHasGoneSinceItWasRead(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	equal(t, "the error of writing", os.WriteFile(filepath.Join(local, "result"), nil, 0o600), nil)
	for i, command := range []string{"moveto TASK gate:team/doing/task", "move TASK gate:team/doing/", "delete TASK", "cat TASK", "copy " + local + " TASK"} {
		bob, task := fmt.Sprint("bob", i), fmt.Sprint("team/open/task", i)
		shards := "/s/" + bob + "/v1/shards/"
		s.do("PUT", annsShards+task, "book the hall").ok()
		s.do("GET", shards+task, "").ok()
		s.do("PUT", shards+bob, "a note").ok()
		s.do("DELETE", annsShards+task, "").ok()
		call := s3Call{Endpoint: s.url, Session: bob, Secret: "none"}
		got := run(call, strings.Fields(strings.ReplaceAll(command, "TASK", "gate:"+task))...)
		if !strings.Contains(got, "has been deleted since you read it") || !strings.Contains(got, "exit status") {
			t.Errorf("rclone %s: got %q", command, got)
		}
		if strings.HasPrefix(command, "copy") { // some versions go on to upload, and then that run replaces nothing
			s.do("HEAD", annsShards+task+"/result", "").want(404, "")
			run(call, "cat", "gate:"+task)
		}
		s.awaitNothingStale(bob)
		s.do("PUT", shards+bob, "it is gone").ok()
		equal(t, "the folder of that name, once he knows", run(call, "lsf", "gate:"+task), "")
	}
}

// These are the requests of a tool that moves an object by way of its own memory.
func TestAToolsFetchHelpsOnlyOnceItHasEndedWithoutAWrite(t *testing.T) {
	cfg := httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}
	here, there := serveS3On(t, cfg).as("bob", "none"), serveS3On(t, cfg).as("bob", "none")
	const aws = "User-Agent: aws-cli/2.23.6"
	ann := there.as("ann", "none")
	ann.do("PUT", "/team/task", "old").ok()
	there.do("GET", "/team/task", "").ok()
	there.do("PUT", "/team/notes", "").ok()
	ann.do("PUT", "/team/task", "new").ok()
	for range 2 {
		here.do("GET", "/team/task", "", aws).ok()
		here.do("HEAD", "/team/task", "", aws).ok()
		there.do("DELETE", "/team/task", "", aws).is(409, "StaleRead")
		here.client.CloseIdleConnections()
	}
	there.do("DELETE", "/team/task", "", aws).is(409, "StaleRead")
	here.do("GET", "/team/task", "", aws).ok()
	here.client.CloseIdleConnections()
	there.awaitNothingStale("bob")
	there.do("DELETE", "/team/task", "", aws).is(204, "")
}

func TestS3cmdUploadsOnce(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	s, file := serveS3(t, httpapi.Config{}), filepath.Join(t.TempDir(), "plan")
	run := startS3cmd(t, s)
	equal(t, "the error of writing", os.WriteFile(file, []byte("fly"), 0o600), nil)
	equal(t, "the upload's output", run("bob", "--quiet", "put", file, "s3://team/plan"), "")
	got := run("ann", "get", "s3://team/plan", "-")
	equal(t, "the download "+got, strings.HasSuffix(got, "fly") && !strings.Contains(got, "MD5"), true)
}

func TestARunThatCannotBeFollowedClearsNoStaleListingByItsRetry(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	equal(t, "the error of writing", os.WriteFile(filepath.Join(local, "claim"), []byte("mine"), 0o600), nil)
	for i, c := range []struct{ flag, advice string }{{"--disable-http-keep-alives", "--disable-http-keep-alives=false"}, {"--user-agent=planner/1", "list all of"}} {
		bob, folder := s3Call{Endpoint: s.url, Session: fmt.Sprint("bob", i), Secret: "none"}, fmt.Sprint("team/claims", i, "/")
		run(bob, "lsf", "gate:"+folder)
		s.do("PUT", annsShards+folder+"first", "mine").ok()
		got := run(bob, "copy", c.flag, local, "gate:"+folder)
		equal(t, got, strings.Contains(got, c.advice) && strings.Contains(got, "exit status"), true)
		s.do("HEAD", "/s/cy/v1/shards/"+folder+"claim", "").want(404, "")
		equal(t, "the listing", run(bob, "lsf", c.flag, "--disable-http-keep-alives=false", "gate:"+folder), "first\n")
		s.awaitNothingStale(bob.Session)
	}
}

func TestTheListingOfACommandThatShowsNoneReplacesNothing(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	bob := s.as("bob", "none")
	bob.do("GET", "/team", "").ok()
	for i, command := range []string{"prompt/off command/s3.rm", "md/command#s3.mv", "command/s3.sync", "md/command#s3.cp"} {
		s.do("PUT", fmt.Sprint(annsShards, "team/", i), "").ok()
		bob.do("PUT", "/team/plan", "").is(409, "StaleRead")
		bob.client.CloseIdleConnections()
		bob.do("GET", "/team", "", "User-Agent: aws-cli/2.9.19 "+command).ok()
		bob.client.CloseIdleConnections()
		bob.do("PUT", "/team/plan", "").is(409, "StaleRead")
	}

	const download = "User-Agent: aws-cli/2.9.19 command/s3.sync" // which shows what is new
	bob.client.CloseIdleConnections()
	bob.do("GET", "/team", "", download).ok()
	bob.do("GET", "/team/3", "", download).ok()
	bob.client.CloseIdleConnections()
	s.awaitNothingStale("bob")
}
