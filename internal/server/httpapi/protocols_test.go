package httpapi_test

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/api"
)

var protocolSeeds = flag.Uint64("protocol-seeds", 12, "how many random histories to play by each protocol, in each scope")

// A deed is a request that all three protocols can make.
type deed struct{ verb, shard, source, content, key string }

// A finding is what any protocol's answer says.
type finding struct {
	problem api.Problem
	shown   string
}

// A polyglot is an agent with a session and a folder of one name.
type polyglot struct {
	*s3Site
	name  string
	scope readgate.Scope
	calls int
	// held are the versions that it would give over MCP, and ordinals number the versions in a way that is the same in every run.
	held     map[string]string
	ordinals map[string]int
}

func (p *polyglot) byHTTP(d deed) finding {
	base, key := "/s/"+p.name+"/v1/", "Idempotency-Key: "+d.key
	switch d.verb {
	case "LIST":
		return finding{shown: fmt.Sprint(decode[api.Listing](p.do("GET", base+"shards?prefix="+p.name+"/", "").ok()).Shards)}
	case "COPY":
		return finding{problem: p.do("POST", base+"commits", fmt.Sprintf(`{"writes": [{"shard": %q, "copy": %q}]}`, d.shard, d.source), key).problem}
	case "GET":
		a := p.do("GET", base+"shards/"+d.shard, "")
		return finding{a.problem, a.body}
	}
	return finding{problem: p.do(d.verb, base+"shards/"+d.shard, d.content, key, "Content-Type: text/plain").problem}
}

func (p *polyglot) byS3(d deed) (f finding) {
	agent, key := p.as(p.name, "none"), "Amz-Sdk-Invocation-Id: "+d.key
	var a s3Answer
	switch d.verb {
	case "LIST":
		return finding{shown: fmt.Sprint(agent.do("GET", "/"+p.name+"?list-type=2", "").ok().xml.Keys)}
	case "COPY":
		a = agent.do("PUT", "/"+d.shard, "", key, "X-Amz-Copy-Source: "+d.source)
	case "GET":
		a = agent.do("GET", "/"+d.shard, "")
		f.shown = a.body
	default:
		a = agent.do(d.verb, "/"+d.shard, d.content, key, "Content-Type: text/plain")
	}
	if a.status >= 300 {
		var failure struct{ Problem []byte }
		equal(p.t, "the error of parsing "+a.body, xml.Unmarshal([]byte(a.body), &failure), nil)
		if json.Unmarshal(failure.Problem, &f.problem) != nil {
			absent := map[string]readgate.Code{"GET NoSuchKey": api.NotFound, "COPY NoSuchKey": readgate.EditMismatch}
			f.problem.Code = cmp.Or(absent[d.verb+" "+a.xml.Code], readgate.Code(a.xml.Code))
		}
	}
	return f
}

func (p *polyglot) byMCP(d deed) (f finding) {
	shard, key := fmt.Sprintf(`"shard": %q`, d.shard), fmt.Sprintf(`"idempotency_key": %q`, d.key)
	if version, ok := p.held[d.shard]; ok && d.verb != "GET" {
		shard += `, "version": ` + version
	}
	call := map[string][2]string{
		"GET":    {"read", shard},
		"LIST":   {"list", fmt.Sprintf(`"prefix": "%s/"`, p.name)},
		"PUT":    {"write", fmt.Sprintf(`%s, %s, "content": %q`, shard, key, d.content)},
		"DELETE": {"delete", shard + ", " + key},
		"COPY":   {"commit", fmt.Sprintf(`"writes": [{%s, "copy": %q}], %s`, shard, d.source, key)},
	}[d.verb]
	p.calls++
	r := decode[toolResponse](p.do("POST", "/s/"+p.name+"/mcp", toolCall(p.calls, call[0], "{"+call[1]+"}")).ok())
	switch {
	case r.Result.IsError:
		equal(p.t, "the error of parsing "+r.text(), json.NewDecoder(strings.NewReader(r.text())).Decode(&f.problem), nil)
	case d.verb == "LIST":
		f.shown = fmt.Sprint(decode[api.Listing](answer{t: p.t, body: r.text()}).Shards)
	case d.verb == "GET":
		_, f.shown, _ = strings.Cut(r.text(), "\n")
	}
	if f.problem.Code == readgate.VersionNeeded && p.held[d.shard] == "" { // in scope commit the need outlasts the reads
		p.held[d.shard] = "0"
		return p.byMCP(d)
	}
	return f
}

var protocols = map[string]func(*polyglot, deed) finding{"http": (*polyglot).byHTTP, "mcp": (*polyglot).byMCP, "s3": (*polyglot).byS3}

func (p *polyglot) head(session, shard string) string {
	return p.do("HEAD", "/s/"+session+"/v1/shards/"+shard, "").version()
}

// act makes a request, and describes its verdict and the reads that count afterwards.
// Where the manual has one protocol's answer count like HEADs too, the others send those.
func (p *polyglot) act(protocol string, d deed) string {
	f := protocols[protocol](p, d)
	code := f.problem.Code
	switch {
	case d.verb == "LIST" && protocol != "s3":
		for shard := range strings.FieldsSeq(strings.Trim(f.shown, "[]")) {
			p.head(p.name, shard)
		}
	case d.verb == "GET":
		p.held[d.shard] = p.noteVersion(d.shard)
	case d.verb != "LIST" && code == "":
		if p.held[d.shard] = p.noteVersion(d.shard); p.scope == readgate.ScopeCommit {
			clear(p.held)
		}
	}
	if code != "" {
		f.shown = ""
	}
	var facts []string
	for _, s := range f.problem.Stale {
		facts = append(facts, fmt.Sprintf("stale %s %d>%d", s.Shard, p.ordinal(s.Subject, s.Read), p.ordinal(s.Subject, s.Current)))
		if s.Shard != "" && f.problem.Receipt == "" {
			p.head(p.name, s.Shard)
		}
	}
	for _, r := range decode[api.Memory](p.do("GET", "/s/"+p.name+"/v1/session", "").ok()).Reads {
		facts = append(facts, fmt.Sprintf("read %s %d stale=%t carried=%t", r.Shard, p.ordinal(r.Subject, r.Version), r.Stale, r.Carried))
	}
	slices.Sort(facts)
	return strings.ReplaceAll(fmt.Sprintf("%s => %q: %v %v %q %q", d.verb, code, d, f.problem.Shards, f.shown, facts), p.name+"/", "")
}

func (p *polyglot) noteVersion(shard string) string {
	version := p.head(p.name+"-auditor", shard)
	if _, ok := p.ordinals[version]; !ok {
		p.ordinals[version] = len(p.ordinals)
	}
	return version
}

// ordinal is 0 for a listing, whose version is a position in the whole log.
func (p *polyglot) ordinal(of api.Subject, version readgate.Shown) int {
	if of.Shard == "" {
		return 0
	}
	n, ok := p.ordinals[fmt.Sprint(version)]
	equal(p.t, fmt.Sprint("that a commit made version ", version), ok, true)
	return n
}

// play makes a seed's requests, each by one of some protocols, among the writes of other sessions.
func (p *polyglot) play(seed uint64, by []string) (transcript []string) {
	random, choice := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	for step := range 40 {
		order := random.Perm(3)
		d := deed{shard: fmt.Sprint(p.name, "/", order[0]), source: fmt.Sprint(p.name, "/", order[1]), key: fmt.Sprint("k", step)}
		verbs := strings.Fields("GET GET GET GET GET GET LIST PUT PUT PUT DELETE COPY other other reset")
		switch d.verb = verbs[random.IntN(len(verbs))]; d.verb {
		case "reset":
			p.do("DELETE", "/s/"+p.name+"/v1/session", "").want(204, "")
			clear(p.held)
			continue
		case "other":
			path := fmt.Sprint("/s/", p.name, "-other", step, "/v1/shards/", d.shard)
			if deletes := random.IntN(3) == 0; p.do("GET", path, "").status == 200 && deletes {
				p.do("DELETE", path, "").ok()
			} else {
				p.do("PUT", path, fmt.Sprintln("theirs", step), "Content-Type: text/plain").ok()
			}
			p.noteVersion(d.shard)
			continue
		case "PUT":
			d.content = fmt.Sprint("mine ", step)
		}
		transcript = append(transcript, p.act(by[choice.IntN(len(by))], d))
	}
	return transcript
}

func TestARequestHasOneVerdictAndOneReadSetByEveryProtocol(t *testing.T) {
	for _, scope := range []readgate.Scope{readgate.ScopeSession, readgate.ScopeCommit} {
		synctest.Test(t, func(t *testing.T) {
			// Behind a proxy no fetch waits for its client to close. With that, no turns and a fake clock, no verdict depends on time.
			n := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) {
				s.Rules.Proxies.All, s.Rules.NoTurns, s.Rules.Scope = true, true, scope
			}}).Nodes[0]
			s := pipeSite(t, n.Gateway())
			play := func(seed uint64, by ...string) []string {
				p := polyglot{s3Site: s, scope: scope, name: fmt.Sprint(strings.Join(by, "-"), "-", seed), held: map[string]string{}, ordinals: map[string]int{"0": 0}}
				return p.play(seed, by)
			}
			var all []string
			for seed := range *protocolSeeds {
				want := play(seed, "http")
				all = append(all, want...)
				for _, by := range [][]string{{"mcp"}, {"s3"}, {"http", "mcp", "s3"}} {
					for i, got := range play(seed, by...) {
						if got != want[i] {
							t.Errorf("scope %v, seed %d, after\n%s\nby HTTP: %s\nby %s: %s", scope, seed, strings.Join(want[:i], "\n"), want[i], by, got)
							break
						}
					}
				}
			}
			for _, verdict := range []string{`GET => "not_found"`, `PUT => ""`, `PUT => "stale_read"`, `PUT => "unread_target"`, `DELETE => ""`, `COPY => ""`} {
				equal(t, "that some history has "+verdict, strings.Contains(strings.Join(all, "\n"), verdict), true)
			}
		})
	}
}
