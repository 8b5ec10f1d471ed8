package nodetest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"readgate"
	"readgate/internal/core/delivery"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
)

// A Script plays agents against a cluster. Each line is a request and, after
// "=>", the answer that it must get:
//
//	alice put plan draft              => accepted v1
//	bob get plan                      => v1 draft
//	alice append plan .2 + delete old => accepted v2
//	bob put notes seen key=k          => stale_read plan:v1>v2
//
// Positions differ from run to run, so a script calls the versions v1, v2 and so
// on, in the order in which it first sees them. Since that hides which is higher, a get or a head fails if it shows
// a lower version of its shard than one that was fetched or written before. In content, LONG stands for a
// text that is too long for the log, \n for a line break and \s for a space.
// A part is named as in plan?outline or plan?section:Risks.
//
// The requests are get, head, list, search, feed, reads, reset, and a commit of writes joined
// by "+": put, append, edit SHARD OLD NEW, add SHARD POINTER AMOUNT, insert SHARD LINE TEXT, duplicate FROM TO and delete.
// "patchitem SHARD PATCH" is a JSON Patch that names an item by its index.
// "cancel ID" cancels a call, and "drop" resets the connection of the session's open answers.
// "keep NAME..." is a reset that keeps reads, and "copy SESSION [NAME...]" a fork or a join.
// "take FROM TO" and "takeline SHARD OLD NEW" are commits whose answer is a read. Between them may stand
// "sleep DURATION" and comments. The options are:
//
//	node=I           the gateway; without it the nodes that are up take turns
//	within=DURATION  the deadline, if not 4s
//	answer=broken    of a read whose answer is cut short; "stalled" if it is never
//	                 completed; "lost" if it is, but its gateway never says so;
//	                 "unread" if it lies in an open socket; "dropped" if that is reset; "open" if it may yet be
//	call=ID          of a get that can be cancelled
//	diff-from=V      of a get that may be answered with a diff; if-none-match=V if with a 304
//	proof=BOOL       whether a read must ask its client for proof
//	after=N limit=N  of a listing; shallow=yes if only one level of it is to be shown
//	arrival=NAME     of a commit whose first byte came at "SESSION arrive NAME"
//	sent=NAME        of a commit or a reset whose first byte came at "SESSION send NAME",
//	                 and that its node has not looked at until now
//	version=V        that a commit's writes rest on; mcp=yes if it can be asked for that
//	min=N max=N      of an add
//	offer=NAME       of a commit whose rejection should show the changes; unasked=yes if that is only the default
//	echo=NAME        of a commit that echoes that rejection's receipt
//	alone=never      of a commit that must need no goroutine of its own
//	key=K scope=commit observe=yes if-match=V if-none-match=V
type Script struct {
	cluster *Cluster

	mu        sync.Mutex
	turn      int
	versions  []readgate.Position             // v1, v2, ...
	highest   map[string]readgate.Position    // by shard
	positions map[[2]string]readgate.Position // of each session's keys
	arrivals  map[string]*gateway.Arrival
	sent      map[string]time.Time
	hungUp    map[string]bool // by session
	offers    map[string]event.OfferID
	open      sync.Map // each session's *gateway.Watch
}

// Script returns a script that has seen no version.
func (c *Cluster) Script() *Script {
	return &Script{
		cluster: c, positions: map[[2]string]readgate.Position{}, hungUp: map[string]bool{}, highest: map[string]readgate.Position{},
		arrivals: map[string]*gateway.Arrival{}, sent: map[string]time.Time{}, offers: map[string]event.OfferID{},
	}
}

// Run plays lines in order, and ends the test at the first wrong answer.
func (s *Script) Run(lines string) {
	s.cluster.t.Helper()
	for i, line := range strings.Split(lines, "\n") {
		request, want, _ := strings.Cut(line, "=>")
		if request = strings.TrimSpace(request); request == "" || request[0] == '#' {
			continue
		}
		if got, want := s.Do(request), strings.TrimSpace(want); got != want {
			s.cluster.t.Fatalf("line %d: %s\n got: %s\nwant: %s", i+1, request, got, want)
		}
	}
}

// Go starts a request, and returns a function that waits for its answer.
func (s *Script) Go(request string) (answer func() string) {
	done := make(chan string, 1)
	go func() { done <- s.Do(request) }()
	return sync.OnceValue(func() string { return <-done })
}

// HangUp makes the client of a session's commits in flight be seen to have gone.
func (s *Script) HangUp(session string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hungUp[session] = true
}

// Do makes one request, and returns its answer.
func (s *Script) Do(line string) string {
	r := request{Script: s, options: map[string]string{"within": "4s", "limit": "100"}}
	for word := range strings.FieldsSeq(line) {
		if name, value, ok := strings.Cut(word, "="); ok {
			r.options[name] = value
		} else {
			r.words = append(r.words, word)
		}
	}
	if r.words[0] == "sleep" {
		time.Sleep(must(time.ParseDuration(r.words[1])))
		return ""
	}
	r.session, r.words, r.gateway = r.words[0], r.words[1:], s.gateway(r.options["node"])
	ctx, cancel := context.WithTimeout(context.Background(), must(time.ParseDuration(r.options["within"])))
	defer cancel()
	ctx = pooled{ctx}
	do := r.commit
	switch r.words[0] {
	case "get", "head":
		do = r.read
	case "list":
		do = r.list
	case "search":
		do = r.search
	case "feed":
		do = r.feed
	case "reads":
		do = r.reads
	case "reset", "keep":
		do = r.reset
	case "copy":
		do = r.copy
	case "arrive":
		do = r.arrive
	case "cancel":
		do = r.cancel
	case "drop":
		do = r.drop
	case "send":
		do = r.send
	}
	answer, err := do(ctx)
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok {
		return string(refusal.Code)
	} else if err != nil {
		return err.Error()
	}
	return strings.Join(answer, " ")
}

func (s *Script) gateway(node string) *gateway.Gateway {
	nodes := s.cluster.Nodes
	if node != "" {
		return nodes[must(strconv.Atoi(node))].Gateway()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		if s.turn++; nodes[s.turn%len(nodes)] != nil {
			return nodes[s.turn%len(nodes)].Gateway()
		}
	}
}

func (s *Script) label(version readgate.Position) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if version != 0 && !slices.Contains(s.versions, version) {
		s.versions = append(s.versions, version)
	}
	return fmt.Sprint("v", slices.Index(s.versions, version)+1)
}

// raise notes that a shard has had a version, and returns the highest that it is known to have had.
func (s *Script) raise(shard string, version readgate.Position) readgate.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.highest[shard] = max(s.highest[shard], version)
	return s.highest[shard]
}

// A request is one line of a script.
type request struct {
	*Script
	gateway *gateway.Gateway
	session string
	words   []string
	options map[string]string
}

var longText = strings.Repeat("some words and more\n", 300)

var (
	spelledOut = strings.NewReplacer("LONG", longText, `\n`, "\n", `\s`, " ")
	shortened  = strings.NewReplacer(longText, "LONG", "\n", `\n`)
)

func (r *request) read(ctx context.Context) ([]string, error) {
	head := r.words[0] == "head"
	shard, question, _ := strings.Cut(r.words[1], "?")
	before := r.raise(shard, 0)
	var diffFrom readgate.Shown
	if from := r.tags("diff-from"); from != nil {
		diffFrom = readgate.Shown(from.List[0])
	}
	doc, receipt, err := r.gateway.Read(ctx, gateway.ReadRequest{
		Session: r.session, Shard: shard, Question: readgate.Question(spelledOut.Replace(strings.Replace(question, ":", "=", 1))), Head: head,
		Call: callID(r.options["call"]), DiffFrom: diffFrom, Conditional: r.tags("if-none-match") != nil,
	})
	if err != nil {
		return nil, err
	}
	if err := r.deliver(ctx, receipt); err != nil {
		return nil, err
	}
	shown := readgate.Position(doc.Version)
	r.raise(shard, shown)
	switch version := r.label(shown); {
	case shown < before:
		return nil, fmt.Errorf("version %d is shown after %d", shown, before)
	case !doc.Exists:
		return []string{version, "absent"}, nil
	case head, question != "" && len(doc.Content) == 0:
		return []string{version}, nil
	default:
		return []string{version, shortened.Replace(string(doc.Content))}, nil
	}
}

func (r *request) list(ctx context.Context) ([]string, error) {
	page, receipt, err := r.gateway.List(ctx, gateway.ListRequest{
		Session: r.session, Prefix: strings.Join(r.words[1:], ""), After: r.options["after"], Limit: must(strconv.Atoi(r.options["limit"])),
		Shallow: r.options["shallow"] != "",
	})
	if err != nil {
		return nil, err
	}
	if err := r.deliver(ctx, receipt); err != nil {
		return nil, err
	}
	if page.More {
		return append(page.Shards, "..."), nil
	}
	return orNone(page.Shards), nil
}

// deliver gives a read's answer the end that the line asks for.
func (r *request) deliver(ctx context.Context, receipts ...gateway.Receipt) error {
	var d gateway.Delivery
	for _, receipt := range receipts {
		d.Add(receipt)
	}
	if want := r.options["proof"]; want != "" && want != strconv.FormatBool(d.NeedsProof()) {
		return fmt.Errorf("the need for proof is not %s", want)
	}
	switch r.options["answer"] {
	case "stalled":
		return nil
	case "broken":
		return d.Complete(ctx, r.gateway, delivery.Broken, delivery.Unknown)
	case "lost":
		return d.Complete(ctx, neverSettles{r.gateway}, delivery.Whole, delivery.Taken)
	case "open":
		return r.leaveOpen(ctx, &d)
	case "unread":
		return d.Complete(ctx, r.gateway, delivery.Whole, delivery.Unknown)
	case "dropped":
		return d.Complete(ctx, r.gateway, delivery.Whole, delivery.Reset)
	}
	return d.Complete(ctx, r.gateway, delivery.Whole, delivery.Taken)
}

// neverSettles is a gateway that dies once it has announced a read.
type neverSettles struct{ *gateway.Gateway }

func (neverSettles) Settle(gateway.Receipt, bool) {}

func (r *request) reads(ctx context.Context) (answer []string, err error) {
	state, err := r.gateway.Session(ctx, r.session)
	if state.Pruned {
		return []string{"pruned"}, nil
	}
	for _, read := range state.Reads {
		answer = append(answer, r.describe(read.Read))
	}
	return orNone(slices.Compact(answer)), err
}

func (r *request) describe(read readgate.Read) string {
	if kind, _ := read.Question.Split(); read.IsSearch() {
		return read.Name + "?" + string(kind)
	} else if read.Listing {
		return read.Name + "*"
	}
	if read.Question != "" {
		read.Name += "?" + strings.Replace(string(read.Question), "=", ":", 1)
	}
	return read.Name + ":" + r.label(read.Version)
}

func (r *request) reset(ctx context.Context) ([]string, error) {
	request := r.launching()
	if r.words[0] == "keep" {
		request.Keep = subjects(r.words[1:])
	}
	replayed, err := r.gateway.Reset(ctx, request)
	if replayed {
		return []string{"done", "replayed"}, err
	}
	return []string{"done"}, err
}

func (r *request) arrive(ctx context.Context) ([]string, error) {
	arrival := r.gateway.Arrive(time.Now())
	arrival.Hold(r.session)
	r.cluster.t.Cleanup(arrival.Close)
	r.mu.Lock()
	r.arrivals[r.words[1]] = arrival
	r.mu.Unlock()
	return nil, arrival.Await(ctx)
}

func (r *request) send(context.Context) ([]string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent[r.words[1]] = time.Now()
	return nil, nil
}

func (r *request) sentAt() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sent[r.options["sent"]]
}

// connect returns the request's HungUp. A request that starts after HangUp has a
// connection of its own.
func (r *request) connect() func() bool {
	gone := func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.hungUp[r.session]
	}
	if gone() {
		return nil
	}
	return gone
}

func (r *request) commit(ctx context.Context) (answer []string, err error) {
	commit := gateway.CommitRequest{Session: r.session, Scope: readgate.ScopeOfCluster, Key: r.options["key"], Arrived: r.sentAt(), HungUp: r.connect()}
	r.mu.Lock()
	commit.Arrival, commit.Echo = r.arrivals[r.options["arrival"]], r.offers[r.options["echo"]]
	r.mu.Unlock()
	commit.Observe, commit.AskForVersions = r.options["observe"] != "", r.options["mcp"] != ""
	if r.options["scope"] == "commit" {
		commit.Scope = readgate.ScopeCommit
	}
	if r.words[0] == "take" {
		commit.Take = &readgate.Take{From: r.words[1], To: r.words[2]}
	} else {
		for write := range strings.SplitSeq(strings.Join(r.words, " "), " + ") {
			commit.Writes = append(commit.Writes, r.write(strings.Fields(write)))
		}
	}
	served := sharer{t: r.cluster.t}
	begun, outcome, err := served.commit(ctx, r.gateway, commit)
	if r.options["alone"] == "never" && served.wentAlone {
		return []string{"went alone"}, nil
	}
	if err != nil {
		return nil, err
	}
	answer = []string{string(outcome.Verdict.Code())}
	if outcome.Verdict == readgate.Accepted {
		answer = append(answer, r.label(outcome.Position))
		for i := range commit.Writes {
			r.raise(commit.Writes[i].Shard, outcome.Position)
		}
	}
	if outcome.Taken != "" {
		doc, receipt, err := r.gateway.FetchTaken(ctx, begun, &outcome)
		if answer = append(answer, outcome.Taken); doc.Exists && commit.Take == nil {
			err = r.deliver(ctx, receipt)
		} else if doc.Exists {
			answer, err = append(answer, shortened.Replace(string(doc.Content))), r.deliver(ctx, receipt)
		}
		if err != nil {
			return nil, err
		}
	}
	if outcome.Observed != 0 {
		answer = append(answer, "would_be="+string(outcome.Observed.Code()))
	}
	for _, stale := range outcome.Stale {
		answer = append(answer, r.describe(readgate.Read{Subject: stale.Subject, Version: readgate.Position(stale.Version), Carried: stale.Carried})+">"+r.label(readgate.Position(stale.Current)))
	}
	if r.options["offer"] != "" {
		answer = append(answer, r.offer(ctx, begun, &outcome)...)
	}
	if answer = append(answer, outcome.Shards...); outcome.Replayed {
		answer = append(answer, "replayed")
	}
	return answer, r.decided(outcome.Position)
}

// decided checks that a key's outcome keeps its position.
func (r *request) decided(at readgate.Position) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := [2]string{r.session, r.options["key"]}
	if first, ok := r.positions[key]; ok && key[1] != "" && first != at {
		return fmt.Errorf("the key was decided at %d, and again at %d", first, at)
	}
	r.positions[key] = at
	return nil
}

func (r *request) write(words []string) readgate.Write {
	w := readgate.Write{Shard: words[1]}
	switch words[0] {
	case "append":
		w.Kind = readgate.Append
		fallthrough
	case "put":
		w.Content = []byte(spelledOut.Replace(words[2]))
	case "edit":
		w.Kind, w.Edits = readgate.Edit, []readgate.Replacement{{Old: spelledOut.Replace(words[2]), New: spelledOut.Replace(words[3])}}
	case "merge":
		w.Kind, w.Content = readgate.Merge, []byte(words[2])
	case "patchitem":
		w.Kind, w.Content, w.Whole = readgate.Patch, []byte(words[2]), true
	case "takeline":
		w.Kind, w.Edits = readgate.TakeLine, []readgate.Replacement{{Old: words[2], New: words[3]}}
	case "add":
		w.Kind, w.Add = readgate.Add, &readgate.Addition{Pointer: words[2], Amount: *number(words[3]), Min: number(r.options["min"]), Max: number(r.options["max"])}
	case "insert":
		w.Kind, w.Line, w.Content = readgate.Insert, int(*number(words[2])), []byte(spelledOut.Replace(words[3]))
	case "duplicate":
		w.From, w.Shard = words[1], words[2]
	case "delete":
		w.Kind = readgate.Delete
	default:
		panic("nodetest: a script has no request " + words[0])
	}
	if condition := (readgate.Condition{Match: r.tags("if-match"), NoneMatch: r.tags("if-none-match")}); condition != (readgate.Condition{}) {
		w.Condition = &condition
	}
	if named := r.tags("version"); named != nil {
		w.RestsOn = &named.List[0]
	}
	return w
}

func (r *request) tags(option string) *readgate.Versions {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch tag := r.options[option]; tag {
	case "":
		return nil
	case "v0":
		return &readgate.Versions{List: []readgate.Position{0}}
	case "*":
		return &readgate.Versions{Any: true}
	default:
		return &readgate.Versions{List: []readgate.Position{r.versions[must(strconv.Atoi(tag[1:]))-1]}}
	}
}

func number(digits string) *int64 {
	if digits == "" {
		return nil
	}
	return new(must(strconv.ParseInt(digits, 10, 64)))
}

func orNone(words []string) []string {
	if len(words) == 0 {
		return []string{"none"}
	}
	return words
}

// must panics on a mistake in a script.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
