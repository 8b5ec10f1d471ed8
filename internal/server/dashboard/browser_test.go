package dashboard_test

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"readgate/internal/node/nodetest"
)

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
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path))...)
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
		b.do(chromedp.Navigate(address))
		b.await("health", "Healthy")
		b.await("nodes", "leader")
		b.await("partitions", "16 whole")
		b.await("hot", "No shard has a queue")
		b.await("plots", "accepted", "p99")
		b.await("blocked", session, shard)
		b.await("remedy", "name of its own", "--read-scope commit")
		b.await("rejections", session, shard, "stale_read", "writer", "carried")
		b.do(chromedp.Click("#rejections button"))
		b.await("diff", shard, "-rent 10", "+"+line)
		if got := b.eval(`document.title + document.querySelectorAll("u, body script").length`); got != "Readgate0" {
			t.Errorf("an agent's text became markup: %s", got)
		}
		b.do(chromedp.Click("#diff-close"))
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
	b.await("partitions", "16 no majority")
	b.await("hot", "does not answer")
	watched.stop()
	b.await("health", "Out of date")
}
