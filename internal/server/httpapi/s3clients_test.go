package httpapi_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/httpapi"
)

// An s3Call is made by a real client in the bucket "team". Its result is what it read, or its error.
type s3Call struct{ Endpoint, Session, Secret, Verb, Key, Text string }

type s3Client func(s3Call) string

var realS3Clients = map[string]func(*testing.T) s3Client{
	"Go":     goClient,
	"Python": func(t *testing.T) s3Client { return relayS3(t, s3Python(), "-c", "import boto3", "testdata/s3.py") },
	"JavaScript": func(t *testing.T) s3Client {
		return relayS3(t, "node", "-e", `require.resolve("@aws-sdk/client-s3")`, "testdata/s3.cjs")
	},
	"rclone": rcloneClient,
}

func TestRealSDKsAreDealtToAndEchoReceipts(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	s := serveDeclared(t)
	for _, name := range []string{"Go", "Python", "JavaScript"} {
		t.Run(name, func(t *testing.T) {
			client := realS3Clients[name](t)
			call := func(agent, verb, text string) string {
				return client(s3Call{Endpoint: s.url, Session: agent + name, Secret: "none", Verb: verb, Key: "board" + name, Text: text})
			}
			call("ann", "put", "- [ ] a\n- [ ] b\n")
			call("ann", "get", "")
			shown := call("bob", "get", "")
			equal(t, shown, strings.Count(shown, "[offered "), 1)
			call("ann", "put", "- [ ] a\n- [ann] b\n")
			rejection := call("bob", "put", strings.Replace(shown, "[ ]", "[bob]", 1))
			equal(t, rejection, strings.Contains(rejection, "- [ ] a\n- [ann] b\n"), true)
			equal(t, "the echo", call("bob", "put", regexp.MustCompile(`readgate-receipt: \w+`).FindString(rejection)+"\n- [bob] a\n- [ann] b\n"), "")
			equal(t, "board", call("cat", "get", ""), "- [bob] a\n- [ann] b\n")
		})
	}
}

func TestRealS3Clients(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	g := nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()
	secure, _ := testTLS()
	sites := map[string]*s3Site{
		"plain":          serveS3On(t, httpapi.Config{Gateway: g}),
		"TLS":            serveS3On(t, httpapi.Config{Gateway: g, TLS: secure}),
		"tokens":         serveS3On(t, httpapi.Config{Gateway: g, Tokens: edge.TokensRequired}),
		"TLS and tokens": serveS3On(t, httpapi.Config{Gateway: g, Tokens: edge.TokensRequired, TLS: secure}),
	}
	secrets := map[bool]string{false: "none", true: sites["tokens"].issue(`"write": ["team/"]`).Secret}
	for name, start := range realS3Clients {
		t.Run(name, func(t *testing.T) {
			client := start(t)
			for kind, s := range sites {
				folder := name + " " + kind + "/"
				agent := func(session string) s3Agent {
					return s3Agent{t, client, s3Call{Endpoint: s.url, Session: session + "-" + name + "-" + strings.ReplaceAll(kind, " ", "-"), Secret: secrets[strings.Contains(kind, "tokens")]}, folder}
				}
				ann, bob := agent("ann"), agent("bob")
				tellStory(ann, bob)
				if kind == "TLS and tokens" || kind == "plain" && name != "rclone" { // an SDK frames a body by whether it has TLS
					useOtherOperations(agent("cy"))
				}
				if kind == "tokens" && name != "rclone" {
					loseAnAnswer(s, ann, bob)
				}
			}
		})
	}
}

type s3Agent struct {
	t      *testing.T
	client s3Client
	call   s3Call
	folder string
}

// do makes a call. Its result must be the one that is wanted, or if several are given, contain them all.
func (a s3Agent) do(verb, key, text string, want ...string) {
	a.t.Helper()
	a.call.Verb, a.call.Key, a.call.Text = verb, a.folder+key, text
	got := a.client(a.call)
	for _, part := range want {
		if len(want) == 1 && got != part || !strings.Contains(got, part) {
			a.t.Fatalf("%s %s %s: got %.900q, want %.200q", a.call.Session, verb, a.call.Key, got, part)
		}
	}
}

// tellStory is the README's.
func tellStory(ann, bob s3Agent) {
	ann.do("put", "budget", "travel: 900", "")
	bob.do("get", "budget", "", "travel: 900")
	ann.do("put", "budget", "travel: 300", "")
	bob.do("put", "plan", "fly", "StaleRead", "s3://team/"+bob.folder+"budget")
	bob.do("get", "budget", "", "travel: 300")
	bob.do("put", "plan", "take the train", "")
}

func useOtherOperations(cy s3Agent) {
	const odd = "more/é +&%=?#(1)~*.md"
	long := strings.Repeat("0123456789", 120_000)
	cy.do("stream", odd, long, "")
	cy.do("copy", "more/copy", cy.folder+odd, "")
	cy.do("get", "more/copy", "", long)
	cy.do("delete", "more/copy", "", "")
	cy.do("put", "more/a", "", "")
	cy.do("put", "more/a", "1", "") // which boto3 would misread on the same connection
	cy.do("list", "more/", "", cy.folder+"more/a=1,"+cy.folder+odd+"=1200000")
}

// loseAnAnswer has an SDK repeat a write that was accepted. Had that no key, it would now be rejected.
func loseAnAnswer(s *s3Site, ann, bob s3Agent) {
	endpoint, lost := s.losingFirstAnswer(func() {
		s.do("PUT", "/s/"+ann.call.Session+"/v1/shards/team/"+url.PathEscape(ann.folder)+"budget", "travel: 0", "Authorization: Bearer "+ann.call.Secret).ok()
	})
	bob.call.Endpoint = endpoint
	bob.do("put", "notes", "once", "")
	<-lost
	bob.do("put", "notes", "twice", "StaleRead", "budget")
}

// s3Environment keeps a client from every address but its endpoint, and from its user's files.
func s3Environment(t *testing.T) []string {
	home := t.TempDir()
	server, _ := testTLS()
	authority := filepath.Join(home, "authority.pem")
	equal(t, "the error of writing", os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificates[0].Certificate[0]}), 0o600), nil)
	return []string{
		"HOME=" + home, "PATH=" + os.Getenv("PATH"), "NODE_PATH=" + os.Getenv("NODE_PATH"), "PYTHONUTF8=1", "NODE_NO_WARNINGS=1",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_CSM_ENABLED=false", "AWS_REGION=us-east-1", "NODE_EXTRA_CA_CERTS=" + authority, "REQUESTS_CA_BUNDLE=" + authority, "SSL_CERT_FILE=" + authority,
	}
}

// s3Python returns Debian's Python, or another that has boto3.
func s3Python() string {
	if python := os.Getenv("BOTO3_PYTHON"); python != "" {
		return python
	}
	return "/usr/bin/python3"
}

func relayS3(t *testing.T, program, flag, probe, script string) s3Client {
	present, cmd := exec.Command(program, flag, probe), exec.CommandContext(t.Context(), program, script)
	cmd.Env, cmd.Stderr = s3Environment(t), t.Output()
	if present.Env = cmd.Env; present.Run() != nil {
		t.Skip("it is not installed")
	}
	calls, err := cmd.StdinPipe()
	equal(t, "the error of its input", err, nil)
	output, err := cmd.StdoutPipe()
	equal(t, "the error of its output", err, nil)
	equal(t, "the error of starting", cmd.Start(), nil)
	t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
	results := json.NewDecoder(output)
	return func(c s3Call) (result string) {
		if json.NewEncoder(calls).Encode(c) != nil || results.Decode(&result) != nil {
			t.Fatal("the client has stopped")
		}
		return result
	}
}

func goClient(t *testing.T) s3Client {
	return func(c s3Call) string {
		result, err := callGo(t, newSDK(t, c.Endpoint, c.Session, c.Secret), c)
		if err != nil {
			return err.Error()
		}
		return result
	}
}

func callGo(t *testing.T, sdk *s3.Client, c s3Call) (_ string, err error) {
	ctx, bucket := t.Context(), new("team")
	switch c.Verb {
	case "get":
		out, err := sdk.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &c.Key})
		if err != nil {
			return "", err
		}
		defer out.Body.Close()
		content, err := io.ReadAll(out.Body)
		return string(content), err
	case "list":
		out, err := sdk.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: &c.Key})
		if err != nil {
			return "", err
		}
		var objects []string
		for _, o := range out.Contents {
			objects = append(objects, fmt.Sprintf("%s=%d", *o.Key, *o.Size))
		}
		return strings.Join(objects, ","), nil
	case "put", "stream":
		_, err = sdk.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &c.Key, Body: strings.NewReader(c.Text)})
	case "copy":
		_, err = sdk.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: &c.Key, CopySource: new(url.PathEscape("team/" + c.Text))})
	case "delete":
		_, err = sdk.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &c.Key})
	}
	return "", err
}

// startRclone returns a function that runs one command, with the remote "gate". Its result is the output, or the log of a failure.
func startRclone(t *testing.T) func(c s3Call, arguments ...string) string {
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip(err)
	}
	environment := s3Environment(t)
	return func(c s3Call, arguments ...string) string {
		var log strings.Builder
		cmd := exec.CommandContext(t.Context(), "rclone", arguments...)
		cmd.Stderr, cmd.Env = &log, append([]string{
			"GOMAXPROCS=2", "RCLONE_CONFIG_GATE_TYPE=s3", "RCLONE_CONFIG_GATE_PROVIDER=Other", "RCLONE_CONFIG_GATE_ENDPOINT=" + c.Endpoint,
			"RCLONE_CONFIG_GATE_ACCESS_KEY_ID=" + c.Session, "RCLONE_CONFIG_GATE_SECRET_ACCESS_KEY=" + c.Secret,
		}, environment...)
		output, err := cmd.Output()
		if err != nil {
			return log.String() + err.Error()
		}
		return string(output)
	}
}

func rcloneClient(t *testing.T) s3Client {
	rclone, file := startRclone(t), filepath.Join(t.TempDir(), "file")
	return func(c s3Call) string {
		switch object := "gate:team/" + c.Key; c.Verb {
		case "get":
			return rclone(c, "cat", object)
		case "list":
			return c.Key + strings.ReplaceAll(strings.TrimSpace(rclone(c, "lsf", "--format", "ps", "--separator", "=", object)), "\n", ","+c.Key)
		case "copy":
			return rclone(c, "copyto", "gate:team/"+c.Text, object)
		case "delete":
			return rclone(c, "deletefile", object)
		default:
			equal(t, "the error of writing", os.WriteFile(file, []byte(c.Text), 0o600), nil)
			return rclone(c, "copyto", file, object)
		}
	}
}

// rclone repeats a failed command by itself, listing and all.
func TestRclonesOwnRetryClearsNoStaleRead(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs other programs")
	}
	run, s, local := startRclone(t), serveS3(t, httpapi.Config{}), t.TempDir()
	bob := func(want string, arguments ...string) {
		t.Helper()
		if got := run(s3Call{Endpoint: s.url, Session: "bob", Secret: "none"}, arguments...); !strings.Contains(got, want) || want == "" && got != "" {
			t.Fatalf("rclone %s: got %q, want %q", arguments, got, want)
		}
	}
	const ann = "/s/ann/v1/shards/team/"
	budget := s.do("PUT", ann+"budget", "900").ok().version()
	bob("", "sync", "gate:team", local)
	for i, change := range []string{"freeze", "budget"} { // a stale listing, and then a stale object of the same size
		plan := fmt.Sprint("plan", i)
		if version := s.do("PUT", ann+change, "300").ok().version(); change == "budget" {
			budget = version
		}
		equal(t, "the error of writing", os.WriteFile(filepath.Join(local, plan), []byte("fly"), 0o600), nil)
		bob("StaleRead", "copy", local, "gate:team")
		equal(t, "the status of the plan", s.do("HEAD", "/s/cy/v1/shards/team/"+plan, "").status, 404)

		bob("", "copy", "gate:team", local)
		content, _ := os.ReadFile(filepath.Join(local, change))
		equal(t, "bob's copy", string(content), "300")
		bob("", "sync", local, "gate:team")
		s.do("HEAD", "/s/cy/v1/shards/team/"+plan, "").ok()
		equal(t, "the version of a file that bob left alone", s.do("HEAD", "/s/cy/v1/shards/team/budget", "").version(), budget)
	}

	s.do("DELETE", ann+"budget", "").ok()
	bob("StaleRead", "copyto", filepath.Join(local, "budget"), "gate:team/budget")
	bob("freeze", "lsf", "-R", "gate:team")
	bob("s3://team/budget", "copyto", filepath.Join(local, "budget"), "gate:team/budget")
	bob("s3://team/budget", "copy", local, "gate:team")
	bob("has been deleted", "cat", "gate:team/budget")
	bob("", "copyto", filepath.Join(local, "budget"), "gate:team/budget")
}
