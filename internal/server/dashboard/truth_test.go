package dashboard_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/go-json-experiment/json"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/edge"
	"readgate/internal/server/monitor"
)

// A poll is the page's request for an overview, which waits for the test to answer it.
type poll struct {
	seconds string
	answer  chan<- monitor.Overview
}

// visitWithScript opens a node's page, and returns its polls. Their order, and not the clock, then decides what it shows.
func visitWithScript(t *testing.T) (browser, <-chan poll) {
	s, polls := serve(t, nodetest.Start(t, nodetest.Options{}).Nodes[0]), make(chan poll)
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.host})
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/overview") {
			relay.ServeHTTP(w, r)
			return
		}
		answer := make(chan monitor.Overview, 1)
		select {
		case polls <- poll{r.URL.Query().Get("seconds"), answer}:
		case <-t.Context().Done():
		}
		select {
		case o := <-answer:
			_ = json.MarshalWrite(w, o) // the page shows a failure
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(front.Close)
	b := startBrowser(t)
	b.open(front.URL + "/t/" + adminToken + "/dashboard")
	b.eval(`window.said = "", new MutationObserver(() => said += document.querySelector("header").innerText).observe(document.querySelector("header"), {childList: true, subtree: true})`)
	return b, polls
}

// overview is that of a cluster of three, in which each node that answers has served one read in each second up to one.
func overview(until int64, silent ...cluster.NodeID) monitor.Overview {
	o := monitor.Overview{Condition: monitor.Condition{Severity: monitor.Fine, Text: fmt.Sprint("Healthy at ", until)}}
	if o.Silent = silent; len(silent) > 0 {
		o.Condition = monitor.Condition{Severity: monitor.Down, Text: fmt.Sprint("No answer at ", until)}
	}
	for age := range int64(3) {
		nodes := 3 - len(silent)
		o.Seconds = append(o.Seconds, monitor.Second{Unix: until - age, Nodes: nodes, Rates: monitor.Rates{Reads: int64(nodes)}})
	}
	return o
}

func TestANodeThatWasPausedNeitherSeemsHealthyNorBlamesOthers(t *testing.T) {
	b, polls := visitWithScript(t)
	(<-polls).answer <- overview(100)
	held := <-polls
	b.await("health", "Out of date")
	held.answer <- overview(101, 1, 2) // its survey ran out of time during the pause
	(<-polls).answer <- overview(102)
	(<-polls).answer <- monitor.Overview{Leader: cluster.NoNode, Condition: monitor.Condition{Severity: monitor.Down, Text: "No leader"}}
	(<-polls).answer <- overview(104)
	<-polls
	if said := b.eval("said"); !strings.Contains(said, "is late") || strings.Contains(said, "No ") || !strings.Contains(said, "Healthy at 102") {
		t.Errorf("the page said %q", said)
	}
}

func TestPlotsKeepASilentNodesPastAndFillItsGap(t *testing.T) {
	b, polls := visitWithScript(t)
	heights := func() string {
		return b.eval(`document.querySelector(".plot path.blue").getAttribute("d").split(/[ML]/).slice(1).map((p) => p.split(",")[1]).map((y, _, all) => y === all[0] ? "-" : "_").join("")`)
	}
	(<-polls).answer <- overview(100)
	(<-polls).answer <- overview(101, 2)
	(<-polls).answer <- overview(102, 2)
	next := <-polls
	if got := heights(); got != "---__" {
		t.Errorf("while a node is silent, the plot is %s", got)
	}
	if said := b.eval("said"); !strings.Contains(said, "No answer at 102") {
		t.Errorf("the page said %q", said)
	}
	next.answer <- overview(103)
	if next = <-polls; next.seconds != "300" {
		t.Errorf("once the node is back, the page asks for %s seconds", next.seconds)
	}
}

func TestALookupSaysThatThereIsNoLeader(t *testing.T) {
	b, c := startBrowser(t), nodetest.Start(t, nodetest.Options{Nodes: 3})
	s := serve(t, c.Nodes[0])
	s.as("ann", 200, "PUT", "plan", "")
	c.Crash(1, 2)
	b.open("http://" + s.host + "/t/" + adminToken + "/dashboard")
	b.await("health", "No leader")
	for _, lookup := range []string{"session=admin/ann", "shard=plan", "folder=plans/", "diff=plan&from=0&to=1"} {
		b.eval(fmt.Sprintf(`document.getElementById("lookup-body").replaceChildren(), location.hash = %q`, lookup))
		b.await("lookup-body", "hears no leader")
	}
	c.Restart(1) // or the server would wait for those requests before it stops
	c.Restart(2)
}

func TestLookupsShowOnlyWhatBelongsToTheirSubject(t *testing.T) {
	b, s := visit(t)
	s.as("ann", 200, "PUT", "plan", "")
	s.as("bob", 409, "PUT", "plan", "")
	for range 60 {
		s.monitor.Observe(&edge.Event{Kind: edge.KindCommit, Session: "cat", Outcome: readgate.Outcome{Verdict: readgate.UnreadTarget, Shards: []string{"plan-b"}}})
	}
	s.do(200, "PUT", "/t/"+adminToken+"/v1/admin/shard?name=plan", "final")
	b.eval(`location.hash = "shard=plan"`)
	b.await("lookup-body", "(put)", "Latest rejections")
	if links := b.eval(`[...document.querySelectorAll("#lookup-body a")].map((a) => a.textContent)`); !strings.Contains(links, "admin/bob") || strings.Contains(links, "cat") || strings.Contains(links, "(put)") {
		t.Errorf("the shard's page links to %s", links)
	}
}

func TestEveryTagHasTheContrastThatSmallTextNeeds(t *testing.T) {
	b, _ := visit(t)
	const faint = `["blue", "green", "amber", "red", "grey"].filter((tone) => {
		const tag = document.body.appendChild(Object.assign(document.createElement("span"), { className: "tag " + tone }));
		const paint = document.createElement("canvas").getContext("2d");
		const luminance = (...layers) => {
			for (paint.fillStyle of layers) paint.fillRect(0, 0, 1, 1);
			const [r, g, b] = [...paint.getImageData(0, 0, 1, 1).data].map((v) => ((v / 255 + 0.055) / 1.055) ** 2.4);
			return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
		};
		const style = getComputedStyle(tag);
		const ratio = luminance(getComputedStyle(document.body).backgroundColor, style.backgroundColor) / luminance(style.color);
		return Math.max(ratio, 1 / ratio) < 4.5;
	})`
	if got := b.eval(faint); got != "" {
		t.Errorf("these are too faint: %s", got)
	}
}

func TestQuarantineIsNotTakenForPruning(t *testing.T) {
	b := startBrowser(t)
	s := serve(t, nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Restored = true }}).Nodes[0])
	for _, lookup := range []string{"session", "find"} {
		b.do(chromedp.Navigate("about:blank"), chromedp.Navigate("http://"+s.host+"/t/"+adminToken+"/dashboard#"+lookup+"=nobody"))
		b.await("lookup-body", "Reads that count")
		if text := b.eval(`document.getElementById("lookup-body").innerText`); strings.Contains(text, "pruned") || !strings.Contains(text, "quarantine") {
			t.Errorf("the page says %s", text)
		}
	}
}

func TestFailuresInARowAreCountedOverAllNodes(t *testing.T) {
	b, c := startBrowser(t), nodetest.Start(t, nodetest.Options{Nodes: 3})
	sites := []*site{serve(t, c.Nodes[0]), serve(t, c.Nodes[1]), serve(t, c.Nodes[2])}
	sites[0].as("ann", 200, "PUT", "plan", "")
	sites[1].as("bob", 409, "PUT", "plan", "") // which an accept on another node cuts off from the rest
	sites[2].as("bob", 200, "PUT", "notes", "")
	for i := range 7 {
		sites[i%3].as("bob", 409, "PUT", "plan", "")
	}
	b.open("http://" + sites[0].host + "/t/" + adminToken + "/dashboard")
	b.await("troubles", "7 failures in a row")
}
