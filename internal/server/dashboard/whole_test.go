package dashboard_test

import (
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/monitor"
)

func (b browser) lookUp(fragment string, pieces ...string) {
	b.t.Helper()
	b.eval(fmt.Sprintf(`document.getElementById("lookup-body").replaceChildren(), location.hash = %q`, fragment))
	b.await("lookup-body", pieces...)
}

func TestNoPartOfAFigurePassesForTheWhole(t *testing.T) {
	t.Parallel()
	b, s := visit(t)
	const peakOf = `Math.min(...document.querySelector(".plot:nth-child(%d) path.%s").getAttribute("d").split(/[ML]/).slice(1).map((p) => p.split(",")[1])) < 100`

	s.do(401, "GET", "/t/wrong/s/ann/v1/shards/a", "")
	s.do(400, "PUT", "/t/"+adminToken+"/v1/shards/a", "")
	s.do(422, "POST", "/t/"+adminToken+"/s/ann/v1/commits", `{"writes": [{"shard": "a", "edits": [{"old": "x", "new": "y"}]}]}`)
	b.await("health", "3 of 3 requests were refused")
	b.await("refusals", "unauthorized", "no_session", "admin/ann")
	b.awaitTrue(fmt.Sprintf(peakOf, 1, "amber"))
	b.awaitTrue(fmt.Sprintf(peakOf, 2, "grey"))
	if b.eval(fmt.Sprintf(peakOf, 1, "blue")) != "false" {
		t.Error("a refused read is plotted as served")
	}

	for i := range 5 {
		s.as("bob", 404, "GET", fmt.Sprint("plans/", i), "")
		s.as("cat", 200, "PUT", fmt.Sprint("plans/", i), "")
	}
	s.as("bob", 409, "PUT", "mine", "")
	b.lookUp("shard=plans/4", "admin/bob", "and 2 more")
	b.eval(`document.querySelector("#lookup summary").click()`)
	b.await("lookup-body", "plans/3", "plans/4")

	for text, want := range map[string]string{" admin/bob ": "5 stale reads", "Bob": "stale_read", "pla": "names start so", "plans": "names start so", "cat": "holder/name"} {
		b.eval(fmt.Sprintf(`document.getElementById("lookup-body").replaceChildren(), document.getElementById("search-text").value = %q, document.getElementById("search").requestSubmit()`, text))
		b.await("lookup-body", want)
	}
	b.lookUp("session=nobody", "not known")

	line := strings.Repeat("x", 9000)
	from, to := s.as("cat", 200, "PUT", "line", line+"1"+line), s.as("cat", 200, "PUT", "line", line+"22"+line)
	b.lookUp("diff=line&from="+from+"&to="+to, "…x")
	if marked := b.eval(`[...document.querySelectorAll("mark")].map((m) => m.textContent)`); marked != "1,22" {
		t.Errorf("the change in a long line is marked as %.80s", marked)
	}
}

func TestFiguresFromBeforeANodesStartAreMarked(t *testing.T) {
	t.Parallel()
	b, c := startBrowser(t), nodetest.Start(t, nodetest.Options{Nodes: 2})
	s := serve(t, c.Nodes[0])
	s.as("ann", 200, "PUT", "plan", "")
	for range 3 {
		s.as("bob", 409, "PUT", "plan", "")
	}
	s.await("/dashboard/overview?seconds=1", `"unix"`)
	go monitor.New(c.Nodes[1], slog.New(slog.DiscardHandler)).Run(t.Context())
	b.open("http://" + s.host + "/t/" + adminToken + "/dashboard")
	b.await("health", "Healthy")
	b.await("troubles", "at least 3 failures")
	b.await("rejections", "may be missing")
	b.awaitTrue(`!document.getElementById("plots-gap").hidden && document.querySelector(".plot rect") !== null`)
}

func TestADiffIsShownOrItsTrueReasonGiven(t *testing.T) {
	t.Parallel()
	s := serve(t, nodetest.Start(t, nodetest.Options{}).Nodes[0])
	const latin, wide = "text/plain; charset=iso-8859-1", "text/plain; charset=utf-16le"
	for _, c := range []struct{ oldType, old, newType, new, want string }{
		{latin, "caf\xe9\n", latin, "th\xe9\n", `-café\n+thé\n`},
		{wide, "a\x00\n\x00", wide, "b\x00\n\x00", `-a\n+b\n`},
		{"text/plain", "a", "text/plain", strings.Repeat("a", 1<<20+1), "1.0 MiB, are too long"},
		{"text/plain", "a\n", "text/plain", "a\r\n", "Only the line ends"},
		{"text/plain", "a", "text/html", "a", "type changed"},
	} {
		query := url.Values{"shard": {"a"}, "from": {s.put("a", c.oldType, c.old)}, "to": {s.put("a", c.newType, c.new)}}
		if _, body := s.do(200, "GET", "/t/"+adminToken+"/dashboard/diff?"+query.Encode(), ""); !strings.Contains(body, c.want) {
			t.Errorf("got %s, want %q in it", body, c.want)
		}
	}
}
