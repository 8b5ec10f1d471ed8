package judge_test

import (
	"fmt"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/core/arrival"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
)

// A world is a history of shards and the real state of each session, with no node, no log and no clock.
type world struct {
	rules    cluster.Rules
	maxReads int
	now      readgate.Position
	versions map[string][]version // of each shard, oldest first
	touches  []version            // the creates and deletes, which change the listing of all shards
	sessions map[string]*session.State
	// arrived is set for a session whose next commits have all arrived already.
	arrived map[string]readgate.Position
}

type version struct {
	at     readgate.Position
	by     string
	exists bool
}

// newWorld returns that of the rules' examples: the shard budget exists, and ann has fetched it.
func newWorld(rules cluster.Rules) *world {
	w := &world{
		rules: rules, maxReads: 10_000, now: 1, versions: map[string][]version{"budget": {{1, "operator", true}}},
		sessions: map[string]*session.State{"ann": {}, "bob": {}}, arrived: map[string]readgate.Position{},
	}
	w.read("ann", readgate.Subject{Name: "budget"}, true)
	return w
}

// next gives out a position.
func (w *world) next() (*event.Header, readgate.Position) {
	w.now++
	return &event.Header{Stamp: cluster.Stamp{Position: w.now}, Barrier: w.now - 1, MaxReads: w.maxReads}, w.now
}

func (w *world) latest(shard string) version {
	if versions := w.versions[shard]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return version{}
}

// record logs a read whose answer has yet to be sent.
func (w *world) record(name string, subject readgate.Subject, fetch bool) event.Receipt {
	h, at := w.next()
	read, shown := event.Read{Receipt: event.Receipt{Subject: subject, RequestID: event.RequestID(at)}, Fetch: fetch}, w.latest(subject.Name).at
	if subject.Listing {
		shown = at
	}
	w.sessions[name].Read(h, at, shown, &read)
	return read.Receipt
}

func (w *world) read(name string, subject readgate.Subject, fetch bool) {
	receipt := w.record(name, subject, fetch)
	h, at := w.next()
	w.sessions[name].Settle(h, at, event.KindDelivered, &receipt)
}

// facts returns those that a gateway starts from.
func (w *world) facts(in *judge.Intent) *judge.Facts {
	at := w.now
	if arrived, ok := w.arrived[in.Session]; ok {
		at = arrived
	}
	view, _ := w.sessions[in.Session].View(at)
	f := &judge.Facts{Rules: &w.rules, Testimony: judge.Testimony{View: &view, Span: arrival.Since(0), At: at, KeyAt: w.now}}
	f.Span.Confirm(at)
	written := func(r session.Counted) bool { // a refusal's read does not count for a write of its shard
		return r.Fact && slices.ContainsFunc(in.Writes, func(write readgate.Write) bool { return write.Shard == r.Name })
	}
	for _, r := range view.Reads {
		if written(r) {
			f.Repeated = append(f.Repeated, r.Subject)
		}
	}
	view.Reads = slices.DeleteFunc(view.Reads, written)
	for reads := range judge.ByShard(view.Reads) {
		f.Subjects = append(f.Subjects, judge.NewSubject(reads, reads[0].ID()))
	}
	f.AddTargets(in)
	return f
}

// head answers as a replica does.
func (w *world) head(subject readgate.Subject, asker string, arrived readgate.Position) judge.Head {
	versions := w.versions[subject.Name]
	if subject.Listing {
		versions = slices.DeleteFunc(slices.Clone(w.touches), func(v version) bool { return v.by == asker })
	}
	head := judge.Head{AsOf: w.now}
	for _, v := range versions {
		if head.Version, head.By, head.Own = v.at, v.by, v.by == asker && v.at > arrived; head.Own {
			head.OwnWrites = append(head.OwnWrites, v.at)
		} else {
			head.Before, head.Existed, head.OwnWrites = v.at, v.exists, nil
		}
	}
	return head
}

var (
	exists  = readgate.Exists.Of("")
	present = readgate.Digest("it exists")
)

// meet finds out what the judge lacks.
func (w *world) meet(in *judge.Intent, f *judge.Facts, j *judge.Judgement) {
	f.Met |= j.Need
	for _, i := range j.Of {
		switch j.Need {
		case judge.NeedHeads:
			f.Subjects[i].SetHead(w.head(f.Subjects[i].Subject, in.Session, f.At), f.At)
		case judge.NeedBases:
			f.Targets[i].Base = judge.Base{Version: f.SubjectOf(i).Head.Version}
			for _, v := range w.versions[in.Writes[i].Shard] {
				if v.at == f.Targets[i].Base.Version {
					f.Targets[i].Base.Exists = v.exists
				}
			}
		}
	}
	for i := range f.Subjects {
		if s := &f.Subjects[i]; j.Need == judge.NeedParts && s.PartsMoved() { // the only question is whether the shard exists
			part := judge.Part{Reads: s.Parts.Reads, Answer: present}
			if !w.latest(s.Name).exists {
				part.Answer, part.Changed = "it does not", &part.Reads[0]
			}
			s.Parts.Version, s.Parts.Checked = s.Head.Version, []judge.Part{part}
		}
	}
}

// judge decides a commit as a gateway does. It learns that a read has moved only as the sequencer would tell it: by a claim that fails.
func (w *world) judge(in *judge.Intent) (*judge.Facts, *judge.Judgement) {
	f, j := w.facts(in), new(judge.Judgement)
	for {
		if judge.Decide(in, f, j); j.Kind == judge.Lack {
			w.meet(in, f, j)
			continue
		}
		held := true
		for i, check := range j.Claims.Checks {
			if head := w.head(f.Subjects[i].Subject, in.Session, f.At); head.Version > check.AsOf {
				f.Subjects[i].SetHead(head, f.At)
				held = false
			}
		}
		if held {
			return f, j
		}
		f.Checked, f.Gathered = true, judge.Gathered{}
	}
}

// commit judges and applies a write, and returns its answer.
func (w *world) commit(name string, write readgate.Write) string {
	in := &judge.Intent{Session: name, SessionID: readgate.SessionID(name), Scope: readgate.ScopeOfCluster, Writes: []readgate.Write{write}}
	f, j := w.judge(in)
	if j.Kind == judge.Refuse {
		return string(j.Refusal.Code)
	}
	h, at := w.next()
	w.sessions[name].Decide(h, at, &j.Decision)
	switch j.Outcome.Verdict {
	case readgate.Accepted:
		made := version{at, name, write.Kind != readgate.Delete}
		if w.versions[write.Shard] = append(w.versions[write.Shard], made); len(j.Touched) > 0 {
			w.touches = append(w.touches, made)
		}
		return "200"
	case readgate.UnreadTarget:
		told := event.Fact{Subject: readgate.Subject{Name: write.Shard, Question: exists}, Version: f.SubjectOf(0).Head.Version, Answer: present}
		h, now := w.next()
		w.sessions[name].Glimpse(h, now, &event.Glimpse{Shown: []event.Fact{told}, AsOf: at, Refusal: true})
		return "409 unread_target: " + strings.Join(j.Outcome.Shards, " ")
	case readgate.StaleRead:
		var names []string
		for _, s := range j.Outcome.Stale {
			names = append(names, map[bool]string{false: s.Name, true: "the listing"}[s.Listing])
		}
		return "409 stale_read: " + strings.Join(names, " ")
	}
	return fmt.Sprint(j.Outcome.Verdict)
}

// do takes one step, such as "bob GET budget". It returns the answer if that is a commit's.
func (w *world) do(step string) string {
	words := append(strings.Fields(step), "")
	name, verb, shard := words[0], words[1], readgate.Subject{Name: words[2]}
	switch verb {
	case "GET", "HEAD":
		w.read(name, shard, verb == "GET")
	case "GET-UNANSWERED":
		w.record(name, shard, true)
	case "GET-MANY":
		for i := range w.maxReads + 1 {
			w.read(name, readgate.Subject{Name: fmt.Sprint("many/", i)}, true)
		}
	case "LIST":
		w.read(name, readgate.Subject{Listing: true}, true)
	case "RESET":
		h, at := w.next()
		w.sessions[name].Decide(h, at, &event.Decision{Effect: event.Reset, View: at - 1, Dated: true})
	case "BEGINS":
		w.arrived[name] = w.now
	default:
		kind, known := map[string]readgate.WriteKind{"PUT": readgate.Put, "DELETE": readgate.Delete, "APPEND": readgate.Append}[verb]
		if !known {
			panic("no such step: " + step)
		}
		return w.commit(name, readgate.Write{Shard: shard.Name, Kind: kind})
	}
	return ""
}
