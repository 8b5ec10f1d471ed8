package judge_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
	"readgate/internal/core/session"
	"readgate/internal/net/wire"
)

func after(steps string) *world {
	w := newWorld(cluster.Rules{Scope: readgate.ScopeSession})
	for step := range strings.SplitSeq(steps, ",") {
		w.do(step)
	}
	return w
}

func put(policy judge.Policy, shards ...string) *judge.Intent {
	in := &judge.Intent{Session: "bob", Policy: policy}
	for _, shard := range shards {
		in.Writes = append(in.Writes, readgate.Write{Shard: shard})
	}
	return in
}

// plainCommit has four reads, whose deliveries are not settled. It overwrites one shard and creates another.
func plainCommit() (*judge.Intent, *judge.Facts, *judge.Judgement) {
	in := put(judge.Enforce, "budget", "plans/today")
	f, j := after("bob GET-UNANSWERED budget, bob GET-UNANSWERED a, bob GET-UNANSWERED b, bob GET-UNANSWERED c").judge(in)
	return in, f, j
}

func TestAPlainCommitAllocatesNothing(t *testing.T) {
	in, f, j := plainCommit()
	met := f.Met
	allocations := testing.AllocsPerRun(100, func() {
		for _, f.Met = range [...]judge.Need{0, judge.NeedHeads, met} {
			judge.Decide(in, f, j)
		}
	})
	if j.Kind != judge.Accept || len(j.Claims.Fetches) != 1 || !slices.Equal(j.Touched, []string{"plans/", ""}) {
		t.Fatalf("the judgement is %+v", j)
	} else if allocations != 0 {
		t.Errorf("it makes %v allocations", allocations)
	}
}

func BenchmarkDecide(b *testing.B) {
	in, f, j := plainCommit()
	for b.Loop() {
		judge.Decide(in, f, j)
	}
}

func TestEachPolicy(t *testing.T) {
	histories := map[string]string{"current": "bob GET budget", "stale": "bob GET budget, ann PUT budget", "unread": "bob HEAD budget", "pruned": "bob GET-MANY"}
	for _, c := range []struct {
		policy  judge.Policy
		history string
		kind    judge.Kind
		verdict readgate.Verdict // or the one that is observed
		code    readgate.Code
	}{
		{judge.Enforce, "current", judge.Accept, 0, ""},
		{judge.Enforce, "stale", judge.Reject, readgate.StaleRead, ""},
		{judge.Enforce, "unread", judge.Reject, readgate.UnreadTarget, ""},
		{judge.Enforce, "pruned", judge.Refuse, 0, readgate.SessionPruned},
		{judge.Observe, "current", judge.Accept, readgate.Accepted, ""},
		{judge.Observe, "stale", judge.Accept, readgate.StaleRead, ""},
		{judge.Observe, "unread", judge.Accept, readgate.UnreadTarget, ""},
		{judge.Observe, "pruned", judge.Accept, readgate.ReadsLost, ""},
		{judge.Force, "unread", judge.Accept, 0, ""},
		{judge.Force, "pruned", judge.Accept, 0, ""},
		{judge.RejectOnly, "current", judge.Refuse, 0, readgate.Unavailable},
		{judge.RejectOnly, "stale", judge.Reject, readgate.StaleRead, ""},
		{judge.RejectOnly, "unread", judge.Reject, readgate.UnreadTarget, ""},
		{judge.RejectOnly, "pruned", judge.Refuse, 0, readgate.Unavailable},
	} {
		_, j := after(histories[c.history]).judge(put(c.policy, "budget"))
		verdict, code := j.Outcome.Verdict, readgate.Code("")
		if j.Kind == judge.Accept {
			verdict = j.Outcome.Observed
		}
		if j.Refusal != nil {
			code = j.Refusal.Code
		}
		if j.Kind != c.kind || verdict != c.verdict || code != c.code {
			t.Errorf("%+v: got kind %d, verdict %d and code %q", c, j.Kind, verdict, code)
		}
	}
}

// A convoy or a loop may call Decide on the same facts again, with a judgement that another commit has used.
func TestDecideDependsOnlyOnItsArguments(t *testing.T) {
	_, _, used := plainCommit()
	for _, history := range []string{"bob GET budget", "bob GET budget, ann PUT budget", "bob PUT budget, bob LIST", "bob GET budget, bob BEGINS, bob APPEND budget"} {
		for policy := range judge.RejectOnly + 1 {
			w, in := after(history), put(policy, "budget", "a/b/c")
			f, first := w.judge(in)
			same, _ := w.judge(in)
			judge.Decide(in, f, used)
			if !reflect.DeepEqual(f, same) || !reflect.DeepEqual(in, put(policy, "budget", "a/b/c")) {
				t.Errorf("%s, policy %d: the facts or the intent have changed", history, policy)
			}
			show := func(j *judge.Judgement) string {
				return fmt.Sprint(j.Kind, j.Refusal, j.Reveals, j.Touched, j.Permits, j.Claims, string(wire.Marshal(&j.Outcome)), string(wire.Marshal(&j.Decision)))
			}
			if show(first) != show(used) {
				t.Errorf("%s, policy %d: it gives\n%s and then\n%s", history, policy, show(first), show(used))
			}
		}
	}
}

func TestEveryAnswerClaimsAllThatItRestsOn(t *testing.T) {
	conditional := put(judge.Enforce, "budget")
	conditional.Writes[0].Condition = &readgate.Condition{NoneMatch: &readgate.Versions{Any: true}}
	for kind, in := range map[judge.Kind]*judge.Intent{judge.Accept: put(judge.Enforce, "plan"), judge.Reject: put(judge.Enforce, "list"), judge.Refuse: conditional} {
		f, j := after("ann PUT list, bob GET budget, bob GET notes").judge(in)
		var claimed []readgate.ID
		for _, check := range j.Claims.Checks {
			claimed = append(claimed, check.Subject)
		}
		for _, shard := range []string{"budget", "notes", in.Writes[0].Shard} {
			if j.Kind != kind || !slices.Contains(claimed, readgate.ShardID(shard)) || j.Claims.Session.AsOf != f.At {
				t.Errorf("a judgement of kind %d, which should be %d, claims %+v and needs %s", j.Kind, kind, j.Claims, shard)
			}
		}
		if told := []event.Fact{{Subject: readgate.Subject{Name: "budget"}, Version: 1}}; kind == judge.Refuse && !slices.Equal(j.Reveals, told) {
			t.Errorf("a 412 reveals %v", j.Reveals)
		}
	}
}

func TestOnlyARejectionThatCanBeStoredIsOrdered(t *testing.T) {
	if testing.Short() {
		t.Skip("it compresses 100 MB")
	}
	source, raw := rand.NewChaCha8([32]byte{}), make([]byte, readgate.MaxNameBytes/4*3)
	random := func(int) string {
		_, _ = source.Read(raw)
		return base64.RawURLEncoding.EncodeToString(raw)
	}
	alike := func(i int) string { return fmt.Sprint(strings.Repeat("x", readgate.MaxNameBytes-10), i) }
	for _, c := range []struct {
		reads int
		name  func(int) string
		fits  bool
	}{{10_000, random, true}, {90_000, alike, true}, {90_000, random, false}} {
		f, j := &judge.Facts{Rules: new(cluster.Rules), Testimony: judge.Testimony{View: new(session.View)}}, new(judge.Judgement)
		for i := range c.reads {
			s := judge.NewSubject([]session.Counted{{Read: readgate.Read{Subject: readgate.Subject{Name: c.name(i)}}}}, readgate.ID{})
			s.Head = judge.Head{Version: 1, By: c.name(i)}
			f.Subjects = append(f.Subjects, s)
		}
		switch judge.Decide(put(judge.Enforce), f, j); {
		case c.fits && (j.Kind != judge.Reject || len(j.Outcome.Stale) != c.reads):
			t.Errorf("of %d stale reads it names %d, with the refusal %v", c.reads, len(j.Outcome.Stale), j.Refusal)
		case !c.fits && j.Kind != judge.Refuse:
			t.Errorf("it orders %d bytes, and the limit is %d", len(wire.Marshal(&j.Outcome)), judge.MaxOutcomeBytes)
		}
	}
}
