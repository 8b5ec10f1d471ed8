// Package demo plays a short story on a cluster of its own: three agents edit a
// budget and a plan, and a write that rests on a stale read is stopped.
//
// The agents' lines are scripted. Every answer shown is the cluster's, over HTTP,
// and one that does not fit the story is an error. It leaves nothing on disk.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
)

// Options says how the story is shown.
type Options struct {
	Beat   time.Duration // the pause after each step
	Colour bool
}

// Play writes the story to out.
func Play(ctx context.Context, out io.Writer, options Options) (err error) {
	var v venue
	defer func() { err = errors.Join(err, v.close()) }()
	s := &stage{Options: options, ctx: ctx, out: out}
	s.print(bold, "Three agents share a budget and a plan, on three nodes of Readgate.")
	s.print(faint, "They speak plain HTTP, and none of them sends a version or takes a lock.")
	if err := v.open(ctx); err != nil {
		return err
	}
	s.tell(s.cast("finance", yellow, v.urls[0]), s.cast("planner", cyan, v.urls[1]), s.cast("buyer", magenta, v.urls[2]))
	return s.err
}

func (s *stage) tell(finance, planner, buyer *agent) {
	s.narrate("Finance sets the budget, and the planner reads it.")
	finance.put("budget", "launch: $50,000")
	planner.get("budget")

	s.narrate("While the planner thinks, finance cuts the budget.")
	finance.put("budget", "launch: $20,000")

	s.narrate("The planner writes its plan. Nobody else has touched the plan, so a lock\nor an ETag on it would let this through.")
	link := planner.putStale("plan", "book the big hall, $45,000")

	s.narrate("Readgate knew what the planner had read. It sees what changed, and tries again.")
	planner.diff(link)
	planner.put("plan", "book the loft, $18,000")

	s.narrate("The buyer acts on a plan that fits the budget.")
	buyer.get("budget")
	buyer.get("plan")
	buyer.put("orders", "the loft, $18,000")

	s.narrate("The $45,000 plan was never written. To try it yourself: readgate up")
}

// A style is the parameters of an ANSI colour sequence.
type style string

const (
	bold    style = "1"
	faint   style = "2"
	red     style = "31"
	green   style = "32"
	yellow  style = "33"
	magenta style = "35"
	cyan    style = "36"
)

// A stage does nothing more after its first error.
type stage struct {
	Options
	ctx context.Context
	out io.Writer
	err error
}

func (s *stage) paint(how style, text string) string {
	if !s.Colour {
		return text
	}
	return "\x1b[" + string(how) + "m" + text + "\x1b[0m"
}

func (s *stage) print(how style, text string) {
	if s.err == nil {
		_, s.err = fmt.Fprintln(s.out, s.paint(how, text))
	}
}

func (s *stage) narrate(text string) {
	s.pause()
	s.print(bold, "\n"+text)
}

func (s *stage) pause() {
	if s.err == nil && !wait.For(s.ctx, s.Beat) {
		s.err = s.ctx.Err()
	}
}

// An agent has a session and a node of its own.
type agent struct {
	*stage
	name   string
	colour style
	client *admin.Client
}

func (s *stage) cast(name string, colour style, url string) *agent {
	client, err := admin.New(url+"/s/"+name, "", "")
	s.err = errors.Join(s.err, err)
	return &agent{s, name, colour, client}
}

// send returns the body and the version of an answer. Any failure is left in a.err.
func (a *agent) send(method, path, content string) (body, version string) {
	if a.pause(); a.err != nil {
		return "", ""
	}
	var answer *http.Response
	if answer, a.err = a.client.Open(a.ctx, method, path, nil, strings.NewReader(content)); a.err != nil {
		return "", ""
	}
	defer answer.Body.Close()
	var text []byte
	text, a.err = io.ReadAll(answer.Body)
	return strings.TrimSpace(string(text)), answer.Header.Get("Shard-Version")
}

func (a *agent) show(request, content string, how style, answer string) {
	if a.err == nil {
		_, a.err = fmt.Fprintf(a.out, "  %s %-11s %-27s %s\n", a.paint(a.colour, fmt.Sprintf("%-8s", a.name)), request, content, a.paint(how, answer))
	}
}

func (a *agent) aside(how style, text string) { a.print(how, strings.Repeat(" ", 23)+text) }

func (a *agent) get(shard string) {
	content, version := a.send(http.MethodGet, "/v1/shards/"+shard, "")
	a.show("GET "+shard, content, faint, "200 version "+version)
}

func (a *agent) put(shard, content string) {
	_, version := a.send(http.MethodPut, "/v1/shards/"+shard, content+"\n")
	a.show("PUT "+shard, content, green, "200 accepted, version "+version)
}

// putStale makes a write that must be rejected, and returns the link to the diff.
func (a *agent) putStale(shard, content string) (link string) {
	a.send(http.MethodPut, "/v1/shards/"+shard, content+"\n")
	problem, ok := errors.AsType[*api.Problem](a.err)
	if !ok || len(problem.Stale) == 0 {
		a.err = errors.Join(errors.New("the stale write was not rejected as stale"), a.err)
		return ""
	}
	a.err = nil
	stale := problem.Stale[0]
	a.show("PUT "+shard, content, bold+";"+red, fmt.Sprint(problem.Status, " ", problem.Code))
	a.aside(red, fmt.Sprintf("it read %s at version %d; %s has made it %d", stale.Shard, stale.Read, stale.By, stale.Current))
	return stale.Diff
}

func (a *agent) diff(link string) {
	diff, version := a.send(http.MethodGet, link, "")
	a.show("GET diff", "of budget", faint, "200 version "+version)
	_, hunk, found := strings.Cut(diff, " @@\n")
	if a.err == nil && !found {
		a.err = fmt.Errorf("the answer is no diff: %q", diff)
	}
	for line := range strings.SplitSeq(hunk, "\n") {
		if strings.HasPrefix(line, "-") {
			a.aside(red, line)
		} else {
			a.aside(green, line)
		}
	}
}
