package dashboard_test

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
)

// remoteName is a host that the browser takes for another machine, and finds on loopback.
const remoteName = "readgate.test"

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // only to end a test that has failed
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.IgnoreCertErrors, chromedp.Flag("host-resolver-rules", "MAP "+remoteName+" 127.0.0.1"), chromedp.Flag("no-proxy-server", true))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	return browser{t, ctx}
}

func (b browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b browser) eval(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
	if err != nil {
		b.t.Fatalf("%s: %v", script, err)
	}
	return result
}

// await waits until an element shows all the given pieces of text.
func (b browser) await(id string, pieces ...string) {
	b.t.Helper()
	for _, piece := range pieces {
		for text := ""; !strings.Contains(text, piece); {
			select {
			case <-b.ctx.Done():
				b.t.Fatalf("#%s never showed %q, but:\n%s", id, piece, text)
			case <-time.After(50 * time.Millisecond):
				text, _ = chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.getElementById('"+id+"').innerText"))
			}
		}
	}
}

func (b browser) open(address string) {
	b.t.Helper()
	b.do(chromedp.Navigate(address))
}

func (b browser) awaitTrue(script string) {
	b.t.Helper()
	for b.eval(script) != "true" {
		time.Sleep(50 * time.Millisecond)
	}
}

// click follows the first link with some text in an element.
func (b browser) click(id, text string) {
	b.t.Helper()
	b.await(id, text)
	b.eval(fmt.Sprintf(`[...document.querySelectorAll("#%s a")].find((a) => a.textContent === %q).click()`, id, text))
}

// visit opens the dashboard of a cluster of one.
func visit(t *testing.T) (browser, *site) {
	t.Helper()
	b, s := startBrowser(t), serve(t, nodetest.Start(t, nodetest.Options{}).Nodes[0])
	b.open("http://" + s.host + "/t/" + adminToken + "/dashboard")
	b.await("health", "Healthy")
	return b, s
}

func TestLookingUpShardsAndSessions(t *testing.T) {
	b, s := visit(t)
	s.as("ann", 200, "PUT", "q3/budget", "rent\n")
	s.as("bob", 200, "GET", "q3/budget", "")
	for _, writer := range []string{"cat", "dan"} {
		s.as(writer, 200, "GET", "q3/budget", "")
		s.do(200, "POST", "/t/"+adminToken+"/s/"+writer+"/v1/commits", `{"writes": [{"shard": "q3/budget", "append": "line of `+writer+`\n"}]}`)
	}
	s.as("bob", 409, "PUT", "plan", "")
	for text, want := range map[string][]string{
		"admin/bob": {"1 stale read", "q3/budget", "stale_read"},
		"q3/budget": {"Versions that are kept", "ann", "cat", "dan", "stale_read"},
		"q3/":       {"Shards beneath it", "q3/budget"},
		"udg":       {"No session", "No shard", "stale_read"},
	} {
		b.eval(fmt.Sprintf(`document.getElementById("search-text").value = %q, document.getElementById("search").requestSubmit()`, text))
		b.await("lookup-title", text)
		b.await("lookup-body", want...)
	}

	// Each writer is shown with its own change, and no other.
	b.click("rejections", "diff")
	b.await("lookup", "+line of dan")
	const steps = `[...document.querySelectorAll(".step")].map((s) => s.querySelector("a:last-of-type").textContent + [...s.querySelectorAll("pre .green")].map((l) => l.textContent))`
	if got := b.eval(steps); got != "admin/cat+line of cat,admin/dan+line of dan" {
		t.Errorf("the writers and their lines are %s", got)
	}
	b.click("lookup", "q3/budget")
	b.await("lookup", "Versions that are kept")

	s.as("eve", 200, "GET", "q3/budget", "")
	plan := s.as("eve", 200, "PUT", "q3/plan", "fly")
	s.as("dan", 200, "PUT", "q3/budget", "cut")
	b.lookUp("shard=q3/plan")
	b.click("lookup-body", plan)
	b.await("lookup-body", "What it rested on", "admin/eve", "created", "q3/budget", "changed", "admin/dan")
}

func TestThePageSaysNothingFalse(t *testing.T) {
	b, s := visit(t)
	long := strings.Repeat("a-long-name/", 20)
	s.as("ann", 200, "PUT", "a", "")
	s.as(long+"1", 409, "PUT", "a", "")
	s.as(long+"2", 409, "PUT", "a", "")
	b.await("rejections", long+"1", long+"2")
	const whole = `[...document.querySelectorAll("#rejections .name")].every((n) => n.scrollWidth <= n.clientWidth + 1 && n.scrollHeight <= n.clientHeight + 1)`
	if b.eval(whole) != "true" {
		t.Error("a name is cut short")
	}

	// One slow read stays in view, with its time, through the empty seconds that follow.
	s.monitor.Observe(&edge.Event{Kind: edge.KindRead, Duration: 10 * time.Second})
	b.await("plots", "Read wait\nat ", "10 s\np99")
	if b.eval(`document.querySelectorAll(".plot:nth-child(3) circle").length`) != "2" {
		t.Error("the lone read has no dots")
	}

	b.eval(`getSelection().selectAllChildren(document.querySelector("#rejections tbody"))`)
	s.as("newcomer", 409, "PUT", "a", "")
	b.await("rejections-section", "Held still")
	b.eval(`getSelection().empty()`)
	b.await("rejections", "newcomer")
	if b.eval(`document.querySelectorAll(".held:not([hidden])").length`) != "0" {
		t.Error("a live panel is marked as held")
	}

	b.do(chromedp.Click("#pause"))
	b.await("health", "Paused")
	b.do(chromedp.Click("#pause"))
	s.monitor.Observe(&edge.Event{Kind: edge.KindRead, Code: readgate.Overloaded})
	b.await("health", "got 429 or 503")
}

func TestPageInABrowser(t *testing.T) {
	b := startBrowser(t)
	c := nodetest.Start(t, nodetest.Options{Nodes: 3})
	watched, busy, last := serve(t, c.Nodes[0]), serve(t, c.Nodes[1]), serve(t, c.Nodes[2])

	// Every string that an agent chooses is markup.
	const session, shard, line = `<u>agent`, `<u id="x">é&amp;?#`, `<script>document.title = "ran"</script><u>`
	busy.as("writer", 200, "PUT", shard, "rent 10\n")
	busy.as(session, 200, "GET", shard, "")
	busy.as(session, 200, "PUT", "first task", "")
	busy.as("writer", 200, "PUT", shard, line+"\n")
	for range 3 {
		busy.as(session, 409, "PUT", "second task", "")
	}

	for _, address := range []string{
		"http://" + watched.host + "/t/" + adminToken + "/dashboard/",
		"http://operator:" + adminToken + "@" + watched.host + "/dashboard",
	} {
		b.open(address)
		b.await("health", "Healthy")
		b.await("nodes", "leader")
		b.await("partitions", "16 whole")
		b.await("hot", "No shard has a queue")
		b.await("plots", "accepted", "p99")
		b.await("troubles", session, shard, "name of its own", "--read-scope commit")
		b.await("waste", shard, "100%", "3 of 3 losers had read it before")
		b.await("rejections", session, shard, "stale_read", "writer", "carried")
		b.click("rejections", "admin/"+session)
		b.await("lookup", "1 stale read", shard, "first task", "3 failures in a row")
		b.click("lookup", "diff")
		b.await("lookup", shard, "-rent 10", "+"+line)
		if got := b.eval(`document.title + document.querySelectorAll("u, body script").length`); got != "Readgate0" {
			t.Errorf("an agent's text became markup: %s", got)
		}
		b.do(chromedp.Click("#lookup-close"))
	}
	if got := b.eval(`(() => { try { document.body.innerHTML = "<u>" } catch (e) { return e.name } })()`); got != "TypeError" {
		t.Errorf("the browser took a string as markup: %s", got)
	}

	last.stop()
	c.Crash(2)
	b.await("partitions", "16 degraded")
	b.await("nodes", "no answer")
	busy.stop()
	c.Crash(1)
	b.await("health", "No leader")
	b.await("rejections", "No answer from node 1, node 2", "on the nodes that answer")
	b.await("troubles", "No answer from node 1, node 2")
	b.await("plots-gap", "leave out")
	b.await("partitions", "16 no majority")
	b.await("hot", "does not answer")
	watched.stop()
	b.await("health", "Out of date")
}
