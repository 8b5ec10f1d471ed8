package check_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

const ms = int64(time.Millisecond)

func (o op) sent(startMs, tookMs int64) op {
	o.StartNanos, o.EndNanos = startMs*ms, (startMs+tookMs)*ms
	return o
}

func (o op) notBefore(atMs int64) op { o.NotBeforeNanos = atMs * ms; return o }
func (o op) pendingAt(atMs int64) op { o.PendingNanos = atMs * ms; return o }

type timedCase struct {
	options check.Options
	scope   readgate.Scope
	fine    bool
	script  []op
}

func checkTimed(t *testing.T, want check.Kind, cases map[string]timedCase) {
	for name, c := range cases {
		var ops []history.Op
		for _, o := range c.script {
			ops = append(ops, o.Op)
		}
		report := check.Ops(history.Header{Scope: c.scope}, ops, c.options)
		if report.OK() != c.fine || !c.fine && report.Found[want] == 0 {
			t.Errorf("%s: %v", name, report)
		}
	}
}

var (
	calm    = check.Options{Strict: true}
	pressed = check.Options{Strict: true, Evicts: true}
	faulty  = check.Options{Doubt: check.LongestStall}
)

func TestUnreadTargetForAShardThatWasWrittenNeedsAReasonToHaveForgottenIt(t *testing.T) {
	wrote, unread := put("ann", 1, "x").sent(1000, 1), put("ann", 2, "x").key("k").fails(http.StatusConflict, "unread_target", "x")
	read, lost := get("ann", "y", 0), put("ann", 2, "x").key("k").fails(http.StatusServiceUnavailable, "unavailable")
	rejected := put("ann", 2, "z").fails(http.StatusConflict, "not_your_turn", "z")
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"a quick commit":                  {options: calm, script: []op{wrote, unread.sent(9000, 10), read.sent(9001, 1)}},
		"one under pressure":              {options: pressed, fine: true, script: []op{wrote, unread.sent(9000, 10), read.sent(9001, 1)}},
		"but of an idle session":          {options: pressed, script: []op{wrote, unread.sent(9000, 10)}},
		"a long one":                      {options: calm, fine: true, script: []op{wrote, unread.sent(9000, 2000), read.sent(9001, 1)}},
		"a long one, in an idle session":  {options: calm, script: []op{wrote, unread.sent(9000, 2000)}},
		"beside a rejection":              {options: calm, script: []op{wrote, unread.sent(9000, 2000), rejected.sent(9001, 1)}},
		"beside its own replay":           {options: calm, script: []op{wrote, unread.sent(9000, 2000), unread.replayed().sent(9001, 2000)}},
		"one that waited in a fault":      {options: faulty, fine: true, script: []op{wrote, unread.sent(99_000, 2000)}},
		"a quick one, despite faults":     {options: faulty, script: []op{wrote, unread.sent(99_000, 10)}},
		"a wait with nothing in its span": {options: faulty, script: []op{wrote, read.sent(7000, 1), unread.sent(9000, 2000).notBefore(8000)}},
		"a read in its span":              {options: faulty, fine: true, script: []op{wrote, read.sent(8500, 1), unread.sent(9000, 10).notBefore(8000)}},
		"the write in its span":           {options: faulty, fine: true, script: []op{wrote, unread.sent(9000, 10).notBefore(900)}},
		"a retry, with nothing between":   {options: faulty, script: []op{wrote, lost.sent(5000, 10).notBefore(4000), unread.sent(9000, 10).notBefore(8000)}},
		"a retry, with a read between": {options: faulty, fine: true, script: []op{
			wrote, lost.sent(5000, 10).notBefore(4000), read.sent(6000, 1), unread.sent(9000, 10).notBefore(8000),
		}},
	})
}

func TestAnActiveSessionsReplacedReadsAreKnownForFiveSeconds(t *testing.T) {
	beside := func(tookMs, everyMs int64, others ...op) []op {
		for at := int64(1); at < tookMs; at += everyMs {
			others = append(others, get("ann", "y", 0).sent(9000+at, 1))
		}
		return append(others, put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1), put("ann", 0, "x").unread("x").sent(9000, tookMs))
	}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"a commit of 4 s":       {options: calm, script: beside(4000, 500)},
		"one of 6 s":            {options: calm, fine: true, script: beside(6000, 500)},
		"the session fell idle": {options: calm, fine: true, script: beside(4000, 1500)},
		"it read very often":    {options: calm, fine: true, script: beside(4000, 10)},
		"memory was short":      {options: pressed, fine: true, script: beside(4000, 500)},
		"beside an accept":      {options: calm, script: beside(4000, 500, put("ann", 2, "z").sent(9100, 1))},
		"which retired them":    {calm, readgate.ScopeCommit, true, beside(4000, 500, put("ann", 2, "z").sent(9100, 1))},
		"beside a reset":        {options: calm, fine: true, script: beside(4000, 500, reset("ann").sent(9100, 1))},
	})
}

func TestARejectionMayRestOnAReadThatEndedOnlyWithinItsSpanOfDoubt(t *testing.T) {
	rejected := put("ann", 5, "y").key("k").stale("x", 1, 3).sent(9000, 10)
	busy := put("ann", 5, "y").key("k").fails(http.StatusTooManyRequests, "overloaded")
	for name, c := range map[string]struct {
		scope  readgate.Scope
		ender  op
		leaves readgate.Position // as the version of x
	}{
		"a reset":       {readgate.ScopeSession, reset("ann"), 1},
		"an accept":     {readgate.ScopeCommit, put("ann", 2, "z"), 1},
		"a write of it": {readgate.ScopeSession, put("ann", 2, "x"), 2},
	} {
		after := func(fine bool, options check.Options, enderNotBeforeMs int64, last ...op) timedCase {
			return timedCase{options, c.scope, fine, append([]op{
				put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1), c.ender.sent(5000, 1).notBefore(enderNotBeforeMs),
				get("cy", "x", c.leaves).sent(5100, 1), put("cy", 3, "x").sent(5200, 1),
			}, last...)}
		}
		checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
			name + " before the span":             after(false, faulty, 4000, rejected.notBefore(8000)),
			name + " in the span":                 after(true, faulty, 4000, rejected.notBefore(4500)),
			name + " in that of a first copy":     after(true, faulty, 4000, busy.sent(4900, 1).notBefore(4500), rejected.notBefore(8000)),
			name + " before that of a first copy": after(false, faulty, 4000, busy.sent(7000, 1).notBefore(6000), rejected.notBefore(8000)),
			name + " whose own span has the read": after(true, faulty, 1500, rejected.notBefore(8000)),
			name + " and a span that is unknown":  after(true, faulty, 4000, rejected),
			name + " and no faults":               after(false, calm, 1500, rejected.notBefore(4500)),
		})
	}
}

func TestARequestEndsNoReadThatWasAnsweredAfterItArrived(t *testing.T) {
	around := func(scope readgate.Scope, fine bool, crossing ...op) timedCase {
		return timedCase{faulty, scope, fine, append(crossing,
			put("bob", 1, "x").sent(1000, 1), get("bob", "x", 1).sent(4000, 1), put("bob", 3, "x").sent(5000, 1), put("ann", 4, "y").sent(6000, 1))}
	}
	fetch, accept := get("ann", "x", 1), put("ann", 2, "z")
	checkTimed(t, check.StaleAccepted, map[string]timedCase{
		"a reset that may have come later":  around(readgate.ScopeSession, true, reset("ann").sent(2000, 900), fetch.sent(2500, 1)),
		"one that had come":                 around(readgate.ScopeSession, false, reset("ann").sent(2000, 900).pendingAt(2020), fetch.sent(2500, 1)),
		"a commit that may have come later": around(readgate.ScopeCommit, true, fetch.sent(2000, 900), accept.sent(2100, 50).pendingAt(2120)),
		"one that came before the answer":   around(readgate.ScopeCommit, false, fetch.sent(2000, 900).pendingAt(2800), accept.sent(2100, 50).pendingAt(2120)),
	})
}

func TestDoubtExcusesNoAcceptBehindAnotherSessionsWrite(t *testing.T) {
	last := put("ann", 5, "y").key("k").sent(99_000, 10)
	cases := map[string]timedCase{}
	for write, middle := range map[string][]op{
		"an answered write": {put("bob", 3, "x").sent(90_000, 1)},
		"a lost write":      {put("bob", 3, "x").lost().sent(90_000, 1), head("cy", "x", 3).sent(91_000, 1)},
		"one of two, before the session's own lost write": {
			put("bob", 3, "x").lost().sent(90_000, 1), put("dan", 3, "x").lost().sent(90_000, 1),
			head("cy", "x", 3).sent(91_000, 1), put("ann", 4, "x").lost().sent(92_000, 1),
		},
	} {
		for span, end := range map[string][]op{
			"a span that is unknown": {last},
			"a slow commit":          {last.sent(89_000, 10_000)},
			"a span of over 30 s":    {last.notBefore(500)},
			"a first copy's span":    {last.fails(http.StatusTooManyRequests, "overloaded").sent(3000, 1).notBefore(2500), last.notBefore(98_000)},
		} {
			start := []op{put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1)}
			cases[write+", in "+span] = timedCase{options: faulty, script: slices.Concat(start, middle, end)}
		}
	}
	checkTimed(t, check.StaleAccepted, cases)
}

func TestAParallelCommitMayRejectAnotherOnlyAcrossAReset(t *testing.T) {
	around := func(fine bool, resets ...op) timedCase {
		return timedCase{options: calm, fine: fine, script: append(resets,
			put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1),
			put("ann", 3, "y").stale("x", 1, 2).sent(3000, 900).pendingAt(3020), put("ann", 2, "x").sent(3100, 1))}
	}
	checkTimed(t, check.SelfRejected, map[string]timedCase{
		"no reset":                 around(false),
		"one before the commit":    around(false, reset("ann").sent(1500, 1)),
		"one while it is underway": around(true, reset("ann").sent(3500, 1)),
		"another session's":        around(false, reset("bob").sent(3500, 1)),
		"one after its answer":     around(false, reset("ann").sent(5000, 1)),
	})
}

func TestACommitMayBeDatedByACopyThatIsStillInFlight(t *testing.T) {
	start := []op{put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1)}
	judged := put("ann", 9, "y").key("k").stale("x", 1, 3)
	first := judged.replayed().sent(3000, 2000)
	for name, c := range map[string]struct{ before, after []op }{
		"its session has written the shard since": {before: []op{
			put("ann", 2, "x").sent(3100, 1), get("bob", "x", 2).sent(3200, 1), put("bob", 3, "x").sent(3300, 1),
		}},
		"its session has fetched the shard since": {before: []op{
			put("bob", 3, "x").sent(2100, 1), put("ann", 9, "z").stale("x", 1, 3).sent(2200, 1), get("ann", "x", 3).sent(3100, 1),
		}},
		"so it was not checked against a read made since": {
			before: []op{put("bob", 3, "x").sent(2100, 1), get("ann", "x", 3).sent(3100, 1), put("bob", 4, "x").sent(5100, 1)},
			after:  []op{get("ann", "x", 4).sent(6000, 1), put("ann", 9, "z").stale("x", 3, 4).sent(7000, 1)},
		},
	} {
		with := func(fine bool, other op) timedCase {
			return timedCase{options: calm, fine: fine, script: slices.Concat(start, c.before, []op{other, judged.sent(4000, 500)}, c.after)}
		}
		checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
			name:                             with(true, first),
			name + ", but the copy is later": with(false, first.sent(4100, 900)),
			name + ", but it has other text": with(false, put("ann", 8, "y").key("k").fails(http.StatusUnprocessableEntity, "key_reused").sent(3000, 2000)),
		})
	}
}

func TestDoubtExcusesNoAcceptBehindTheSessionsOwnWrite(t *testing.T) {
	start := []op{put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1)}
	wrote := edit("ann", 2, "x").sent(3000, 900).pendingAt(3020)
	crossing := []op{wrote, get("ann", "x", 1).sent(3100, 1)}
	last := put("ann", 5, "y").key("k").sent(9000, 10)
	busy := last.fails(http.StatusTooManyRequests, "overloaded").sent(2500, 1).notBefore(2400)
	checkTimed(t, check.StaleAccepted, map[string]timedCase{
		"a span that is unknown":     {options: faulty, script: slices.Concat(start, crossing, []op{last})},
		"a span that has the write":  {options: faulty, script: slices.Concat(start, crossing, []op{last.notBefore(2500)})},
		"a first copy's span":        {options: faulty, script: slices.Concat(start, crossing, []op{busy, last.notBefore(8000)})},
		"no fetch crossed the write": {options: faulty, fine: true, script: slices.Concat(start, []op{wrote, last})},
		"it was sent before":         {options: faulty, fine: true, script: slices.Concat(start, crossing, []op{last.sent(3500, 900)})},
	})
}

func TestItsSessionsWriteMayRejectACommitOnlyIfItOvertookAFetch(t *testing.T) {
	around := func(fine bool, commit op, fetchAtMs int64) timedCase {
		return timedCase{options: calm, fine: fine, script: []op{
			put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1), commit,
			edit("ann", 2, "x").sent(3100, 1), get("ann", "x", 2).sent(fetchAtMs, 1), edit("ann", 3, "x").sent(3300, 100),
		}}
	}
	rejected := put("ann", 4, "y").stale("x", 1, 3).sent(3000, 900)
	checkTimed(t, check.SelfRejected, map[string]timedCase{
		"a fetch crossed with the second write": around(true, rejected, 3350),
		"it came between the two":               around(false, rejected, 3200),
		"the commit had arrived before both":    around(false, rejected.pendingAt(3020), 3350),
		"it had arrived before the second":      around(false, rejected.pendingAt(3200), 3350),
	})
}

func TestACreationMayBeUnprovedIfItCrossedWithItsSessionsReset(t *testing.T) {
	with := func(fine bool, reset op) timedCase {
		return timedCase{options: check.Options{Strict: true, Prunes: true}, fine: fine, script: []op{get("bob", "x", 0).sent(1000, 1), reset, put("ann", 1, "x").unread("x").sent(3000, 10)}}
	}
	roomy := with(false, reset("ann").sent(2999, 5))
	roomy.options = calm
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"they overlap":      with(true, reset("ann").sent(2999, 5)),
		"nothing is pruned": roomy,
		"it came before":    with(false, reset("ann").sent(2000, 5)),
		"it came later":     with(false, reset("ann").sent(4000, 5)),
		"another session's": with(false, reset("bob").sent(2999, 5)),
	})
}

func TestAnAcceptInTheSpanOfARetryTakesTheRightToWrite(t *testing.T) {
	unread, accept := put("ann", 9, "x").key("k").unread("x"), put("ann", 2, "y").key("l")
	slowUnread, slowAccept := unread.sent(3000, 500).pendingAt(3020), accept.sent(1500, 900).pendingAt(1520)
	with := func(fine bool, commits ...op) timedCase {
		return timedCase{calm, readgate.ScopeCommit, fine, append(commits, put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1))}
	}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"the rejected commit had a copy":                  with(true, unread.replayed().sent(2990, 600), slowUnread, accept.sent(3100, 1)),
		"it had none":                                     with(false, slowUnread, accept.sent(3100, 1)),
		"it had, and nothing was retired":                 with(false, unread.replayed().sent(2990, 600), slowUnread),
		"the accepted commit had a copy":                  with(true, accept.replayed().sent(1490, 1000), slowAccept, unread.sent(3000, 1)),
		"that had none, and had ended before the other's": with(false, slowAccept, unread.replayed().sent(2990, 600), slowUnread),
		"that had none":                                   with(false, slowAccept, unread.sent(3000, 1)),
	})
}

func TestAFetchThatEndedBeforeTheCommitHadNoEarlierRecord(t *testing.T) {
	script := func(fetchedAt int64) []op {
		return []op{
			put("bob", 1, "x").sent(1000, 1), put("bob", 2, "x").sent(2010, 1), get("ann", "x", 2).sent(fetchedAt, 30),
			put("ann", 9, "y").stale("x", 1, 2).sent(3000, 1),
		}
	}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"with faults":   {options: check.Options{Doubt: time.Second}, script: script(2000)},
		"with no fault": {options: check.Options{Strict: true}, script: script(2000)},
	})
}

func TestAStaleReadThatEndedAfterAFirstCopyMayBeForgotten(t *testing.T) {
	start := []op{
		get("ann", "x", 0).sent(1000, 1), put("bob", 1, "x").sent(2000, 1),
		put("ann", 2, "z").fails(http.StatusServiceUnavailable, "unavailable").sent(3000, 1),
	}
	first := put("ann", 3, "y").key("k").fails(http.StatusServiceUnavailable, "unavailable").sent(5000, 10).pendingAt(5005).notBefore(4000)
	retry := put("ann", 3, "y").key("k").fails(http.StatusConflict, "unread_target", "y").sent(9000, 10).pendingAt(9005).notBefore(8000)
	unseen := get("ann", "x", 1)
	unseen.Unseen = true
	between := func(o op) []op { return slices.Concat(start, []op{first, o.sent(6000, 1), retry}) }
	checkTimed(t, check.IncompleteRejection, map[string]timedCase{
		"a fetch of the shard":      {options: faulty, fine: true, script: between(unseen)},
		"one before the first copy": {options: faulty, script: slices.Concat(start, []op{unseen.sent(4500, 1), first, retry})},
		"a fetch of another":        {options: faulty, script: between(get("ann", "w", 0))},
	})
}

// A reset spares a read that lies within its span of doubt. Rule 5 then moves that read on like any other.
func TestAReadThatAResetMayHaveSparedIsMovedOnButPermitsNothing(t *testing.T) {
	appended := edit("ann", 2, "x").changing(history.Change{Append: "more"}).sent(6000, 1).notBefore(5900)
	script := func(resetNotBeforeMs int64, last ...op) []op {
		return append([]op{put("ann", 1, "x").sent(2000, 1), reset("ann").sent(5000, 1).notBefore(resetNotBeforeMs), appended}, last...)
	}
	moved := []op{get("cy", "x", 2).sent(7000, 1), put("cy", 3, "x").sent(7100, 1), put("ann", 4, "y").stale("x", 2, 3).sent(9000, 10).notBefore(8000)}
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"the read is in the reset's span": {options: faulty, fine: true, script: script(1500, moved...)},
		"it is before that":               {options: faulty, script: script(4000, moved...)},
		"there were no faults":            {options: calm, script: script(1500, moved...)},
	})
	checkTimed(t, check.UnreadAccepted, map[string]timedCase{
		"a write on its strength": {options: faulty, script: script(1500, put("ann", 3, "x").sent(9000, 10).notBefore(8000))},
	})
}

func TestAParallelAcceptDisownsAFetchOnlyIfASpanWasVague(t *testing.T) {
	vague := func(o op) op { o.Vague = true; return o }
	inScope := func(fine bool, script ...op) timedCase {
		return timedCase{calm, readgate.ScopeCommit, fine, append(script, put("bob", 1, "x").sent(1000, 1), get("ann", "x", 1).sent(2000, 1).pendingAt(2000))}
	}
	unread, sibling := put("ann", 0, "x").unread("x").sent(3000, 300).pendingAt(3020), put("ann", 2, "y").sent(3050, 10)
	earlier := put("ann", 2, "y").sent(1900, 300).pendingAt(1920)
	checkTimed(t, check.UnjustifiedRejection, map[string]timedCase{
		"a slow upload":                   inScope(false, unread, sibling),
		"a vague one":                     inScope(true, vague(unread), sibling),
		"a copy that may have come first": inScope(true, unread.key("k"), unread.key("k").replayed().sent(3001, 300), sibling),
		"one that came later":             inScope(false, unread.key("k"), unread.key("k").replayed().sent(3100, 300).pendingAt(3120), sibling),
		"with no sibling":                 inScope(false, vague(unread)),
		"a vague sibling after the fetch": inScope(false, unread, vague(sibling)),
		"an accept around the fetch":      inScope(false, unread, earlier),
		"a vague accept around the fetch": inScope(true, unread, vague(earlier)),
	})
}
