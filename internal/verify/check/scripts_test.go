package check_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"readgate"
	"readgate/internal/verify/check"
	"readgate/internal/verify/history"
)

// An op is one line of a script. Each follows the one before, unless it overlaps it.
type op struct {
	history.Op
	overlaps bool
	// lasts is how many of the steps that follow begin and end while it is under way.
	lasts int64
	// pending is when it is known to be in the server's hands, in nanoseconds after its start.
	pending int64
}

// text is what every script's commit at a position writes.
func text(p readgate.Position) history.Digest { return history.Sum(fmt.Append(nil, p)) }

func get(session, shard string, v readgate.Position) op {
	o := head(session, shard, v)
	if o.Kind = history.Get; v > 0 {
		o.Content = text(v)
	}
	return o
}

func head(session, shard string, v readgate.Position) op {
	o := op{Op: history.Op{Kind: history.Head, Session: session, Shard: shard, Version: v, Status: http.StatusOK}}
	if v == 0 {
		o.Status = http.StatusNotFound
	}
	return o
}

func list(session, prefix string, names ...string) op {
	return op{Op: history.Op{Kind: history.List, Session: session, Shard: prefix, Shards: names, Status: http.StatusOK}}
}

func (o op) more() op             { o.More = true; return o }
func (o op) after(name string) op { o.Cursor = name; return o }

// relisted has ann rejected for her listing, and then look at its first page, which is unchanged.
func relisted(then ...op) []op {
	return append([]op{
		put("bob", 1, "d/a", "d/b"), list("ann", "d/", "d/a").more(), list("ann", "d/", "d/b").after("d/a"),
		put("bob", 2, "d/c"), put("ann", 3, "y").stale("d/", 0, 2), list("ann", "d/", "d/a").more(),
	}, then...)
}

func reset(session string) op {
	return op{Op: history.Op{Kind: history.Reset, Session: session, Status: http.StatusNoContent}}
}

func put(session string, p readgate.Position, shards ...string) op {
	o := op{Op: history.Op{Kind: history.Commit, Session: session, Position: p, Status: http.StatusOK}}
	for _, shard := range shards {
		o.Writes = append(o.Writes, history.Write{Shard: shard, After: text(p)})
	}
	return o
}

func remove(session string, p readgate.Position, shard string) op {
	o := put(session, p)
	o.Writes = []history.Write{{Shard: shard, Delete: true}}
	return o
}

func (o op) fails(status int, code string, shards ...string) op {
	o.Status, o.Code, o.Shards = status, code, shards
	o.Position, o.Version, o.Content = 0, 0, history.Digest{}
	return o
}

func (o op) stale(shard string, read, current readgate.Position) op {
	o = o.fails(http.StatusConflict, "stale_read")
	o.Stale = append(o.Stale, history.Stale{Shard: shard, Listing: strings.HasSuffix(shard, "/"), Read: read, Current: current})
	return o
}

func (o op) lost() op                       { return o.fails(history.NoAnswer, "") }
func (o op) unread(shard string) op         { return o.fails(http.StatusConflict, "unread_target", shard) }
func (o op) key(key string) op              { o.Key = key; return o }
func (o op) replayed() op                   { o.Replayed = true; return o }
func (o op) concurrent() op                 { o.overlaps = true; return o }
func (o op) at(p readgate.Position) op      { o.Position = p; return o }
func (o op) holding(p readgate.Position) op { o.Content = text(p); return o }
func (o op) pruned() op                     { return o.fails(http.StatusGone, "session_pruned") }
func (o op) unavailable() op                { return o.fails(http.StatusServiceUnavailable, "unavailable") }
func (o op) notYourTurn(shards ...string) op {
	return o.fails(http.StatusConflict, "not_your_turn", shards...)
}

// slow makes a request last for some more steps. Nobody knows when it arrived.
func (o op) slow(steps int64) op { o.lasts = steps; return o }

// uploading is slow, for a request that is known to have arrived at once.
func (o op) uploading(steps int64) op { o.pending = 1; return o.slow(steps) }

func (o op) unseen() op { o.Unseen = true; return o }

func (o op) notModified() op {
	o.Status, o.Content = http.StatusNotModified, history.Digest{}
	return o
}

func edit(session string, p readgate.Position, shard string) op {
	o := put(session, p, shard)
	o.Writes[0].Partial = true
	return o
}

// both is a start in which ann reads x and y at version 1.
func both(then ...op) []op {
	return append([]op{put("bob", 1, "x", "y"), get("ann", "x", 1), get("ann", "y", 1)}, then...)
}

func play(scope readgate.Scope, script []op) *check.Report {
	return check.Ops(history.Header{Scope: scope}, schedule(script), check.Options{})
}

func schedule(script []op) []history.Op {
	var ops []history.Op
	var now int64
	for _, o := range script {
		if !o.overlaps {
			now += 10
		}
		o.StartNanos, o.EndNanos = now, now+5+11*o.lasts
		if o.pending > 0 {
			o.PendingNanos = now + o.pending
		}
		ops = append(ops, o.Op)
	}
	return ops
}

// moved is a start in which ann reads x at version 1 and bob then moves it to 2.
func moved(then ...op) []op {
	return append([]op{put("bob", 1, "x"), get("ann", "x", 1), get("bob", "x", 1), put("bob", 2, "x")}, then...)
}

// rejected is ann's commit of y, rightly rejected after moved.
var rejected = put("ann", 3, "y").stale("x", 1, 2)

// twoCreates is a listing that overlaps the creation of d/x at 1 and of d/y at 2.
func twoCreates(shown ...string) []op {
	return []op{list("ann", "d/"), put("bob", 1, "d/x"), put("cy", 2, "d/y").concurrent(), list("di", "d/", shown...).concurrent()}
}

// bySelf is a commit that is rejected for what a parallel one wrote.
var bySelf = both(put("ann", 3, "y").stale("x", 1, 2).uploading(1), put("ann", 2, "x"))

var scripts = []struct {
	name     string
	want     check.Kind // empty for a correct history
	scope    readgate.Scope
	needless int
	script   []op
}{
	{name: "an acknowledged write is missing", want: check.LostCommit, script: moved(get("cy", "x", 1))},
	{name: "a read overlaps a write", script: moved(get("cy", "x", 1).concurrent())},
	{name: "half of a commit is missing", want: check.LostCommit, script: []op{put("ann", 1, "x", "y"), get("bob", "x", 1), get("bob", "y", 0)}},
	{name: "a rejection names an old version as current", want: check.LostCommit, script: moved(put("bob", 4, "x"), rejected)},
	{name: "one position twice", want: check.SharedPosition, script: []op{put("ann", 1, "x"), put("bob", 1, "y").concurrent()}},
	{name: "a later commit has a lower position", want: check.OutOfOrder, script: []op{put("ann", 2, "x"), put("bob", 1, "y")}},
	{name: "overlapping commits take any order", script: []op{put("ann", 2, "x"), put("bob", 1, "y").concurrent()}},
	{name: "a read from the future", want: check.OutOfOrder, script: []op{get("bob", "x", 1), put("ann", 1, "x")}},
	{name: "a session goes backward", want: check.WentBackward, script: moved(get("ann", "x", 2), get("ann", "x", 1))},
	{name: "a version that was seen is missing", want: check.OldRead, script: []op{get("ann", "x", 1), put("ann", 2, "x").lost(), get("bob", "x", 2), get("cy", "x", 1)}},
	{name: "other bytes than were written", want: check.WrongContent, script: moved(get("cy", "x", 2).holding(1))},
	{name: "a deleted shard has content", want: check.WrongContent, script: moved(remove("bob", 3, "x"), get("cy", "x", 3))},
	{name: "an old shard has two contents", want: check.WrongContent, script: []op{get("ann", "x", 7), get("bob", "x", 7).holding(8)}},
	{name: "an old shard has two versions", want: check.NoSuchVersion, script: []op{get("ann", "x", 7), get("bob", "x", 8)}},
	{name: "a rejected commit is applied", want: check.NoSuchVersion, script: moved(rejected, get("cy", "y", 3))},
	{name: "a lost commit is applied late", script: moved(put("cy", 9, "y").lost(), get("bob", "y", 0), get("di", "y", 9))},
	{name: "deleting nothing may make no version", script: []op{remove("ann", 1, "x"), get("bob", "x", 0)}},
	{name: "an accept without a position", want: check.Malformed, script: []op{put("ann", 0)}},

	{name: "rule 1: a GET counts", want: check.StaleAccepted, script: moved(put("ann", 3, "y"))},
	{name: "rule 1: a HEAD and a 404 count", want: check.StaleAccepted, script: []op{head("ann", "x", 0), put("bob", 1, "x"), put("ann", 2, "y")}},
	{name: "rule 1: a lost commit is checked once seen", want: check.StaleAccepted, script: moved(put("ann", 3, "y").lost(), get("cy", "y", 3))},
	{name: "rule 1: a failed fetch need not count", script: moved(get("cy", "x", 2).lost(), put("bob", 3, "x"), put("cy", 4, "y"))},
	{name: "rule 1: a failed fetch may count", needless: 1, script: moved(get("cy", "x", 2).lost(), put("bob", 3, "x"), put("cy", 4, "y").stale("x", 2, 3))},
	{name: "rule 3: a blind retry", want: check.StaleAccepted, script: moved(rejected, put("ann", 3, "y"))},
	{name: "rule 3: a blind retry after a 503", want: check.StaleAccepted, scope: readgate.ScopeCommit, script: moved(put("ann", 3, "z").unavailable(), put("ann", 4, "y"))},
	{name: "rule 4: a fetch after a rejection replaces", script: moved(rejected, get("ann", "x", 2), put("ann", 3, "y"))},
	{name: "rule 4: a fetch before any decision does not", want: check.StaleAccepted, script: moved(get("ann", "x", 2), put("ann", 3, "y"))},
	{name: "rule 4: nor does a HEAD", want: check.StaleAccepted, script: moved(rejected, head("ann", "x", 2), put("ann", 3, "y"))},
	{name: "rule 4: nor does an error", want: check.StaleAccepted, script: moved(rejected, get("ann", "x", 2).unavailable(), put("ann", 3, "y"))},
	{name: "rule 4: a replay is no decision", want: check.StaleAccepted, script: []op{
		put("ann", 1, "z").key("k"), get("ann", "x", 0), put("bob", 2, "x"),
		put("ann", 1, "z").key("k").replayed(), get("ann", "x", 2), put("ann", 3, "y"),
	}},
	{name: "rule 4: a lost replacement is needless", needless: 1, script: moved(rejected, get("ann", "x", 2), rejected)},
	{name: "a fetch that starts again has had a record", needless: 1, script: []op{
		put("bob", 1, "x"), get("ann", "x", 2).slow(2), put("bob", 2, "x"), put("ann", 3, "y").stale("x", 1, 2),
	}},
	{name: "also beside a later fetch", needless: 1, script: []op{
		put("bob", 1, "x"), get("ann", "x", 2).slow(3), put("bob", 2, "x"), put("ann", 3, "y").stale("x", 1, 2).slow(1), get("ann", "x", 2),
	}},
	{name: "but not of a version that never was", want: check.UnjustifiedRejection, needless: 1, script: []op{
		put("bob", 1, "x"), get("ann", "x", 3).slow(2), put("bob", 3, "x"), put("ann", 4, "y").stale("x", 2, 3),
	}},
	{name: "nor once it has been answered", want: check.UnjustifiedRejection, needless: 1, script: []op{
		put("bob", 1, "x"), get("ann", "x", 2).slow(1), put("bob", 2, "x"), get("bob", "x", 2), put("ann", 3, "y").stale("x", 1, 2),
	}},
	{name: "nor of a version that had been replaced", want: check.LostCommit, needless: 1, script: []op{
		put("bob", 1, "x"), put("bob", 2, "x"), get("ann", "x", 2).slow(2), put("ann", 3, "y").stale("x", 1, 2),
	}},
	{name: "rule 5: a write is a read", want: check.StaleAccepted, script: moved(get("cy", "x", 2), put("cy", 3, "x"), put("bob", 4, "y"))},
	{name: "rule 5: it replaces the validated read", want: check.UnjustifiedRejection, needless: 1, script: moved(put("bob", 3, "y").stale("x", 1, 2))},
	{name: "rule 6: a blind write", want: check.UnreadAccepted, script: moved(put("cy", 3, "x"))},
	{name: "rule 6: a HEAD is not enough", want: check.UnreadAccepted, script: moved(head("cy", "x", 2), remove("cy", 3, "x"))},
	{name: "rule 6: it is rejected", script: moved(put("cy", 3, "x").unread("x"))},
	{name: "rule 6: a creation is not", want: check.UnjustifiedRejection, needless: 1, script: []op{get("ann", "x", 0), put("ann", 1, "x").unread("x")}},
	{name: "rule 6: a creation may lose a race", script: []op{put("bob", 1, "x"), put("ann", 2, "x").stale("x", 0, 1).concurrent()}},
	{name: "rule 7: a reset forgets", script: moved(reset("ann"), put("ann", 3, "y"))},
	{name: "rule 7: it must", want: check.UnjustifiedRejection, needless: 1, script: moved(reset("ann"), rejected)},
	{name: "rule 7: its replay does not", want: check.StaleAccepted, script: slices.Insert(moved(reset("ann").key("r").replayed(), put("ann", 3, "y")), 0, reset("ann").key("r"))},
	{name: "rule 8: scope session retires nothing", want: check.StaleAccepted, script: []op{get("ann", "x", 0), put("ann", 1, "y"), put("bob", 2, "x"), put("ann", 3, "z")}},
	{name: "rule 8: scope commit retires", scope: readgate.ScopeCommit, script: []op{get("ann", "x", 0), put("ann", 1, "y"), put("bob", 2, "x"), put("ann", 3, "z")}},
	{name: "rule 8: and has no rule 5", want: check.UnreadAccepted, scope: readgate.ScopeCommit, script: []op{put("ann", 1, "x"), put("ann", 2, "x")}},
	{name: "rule 9: a pruned session commits", want: check.PrunedJudged, script: []op{put("ann", 1, "x").pruned(), put("ann", 2, "x")}},
	{name: "rule 9: after a reset it may", script: []op{put("ann", 1, "x").pruned(), reset("ann"), put("ann", 2, "x")}},
	{name: "rule 9: it can still read", want: check.Malformed, script: []op{get("ann", "x", 0).pruned()}},
	{name: "rule 10: another's create", want: check.StaleAccepted, script: []op{list("ann", "d/"), put("bob", 1, "d/x"), put("ann", 2, "y")}},
	{name: "rule 10: not one's own", want: check.UnjustifiedRejection, needless: 1, script: []op{list("ann", "d/"), put("ann", 1, "d/x"), put("ann", 2, "y").stale("d/", 0, 1)}},
	{name: "rule 10: a first page forgives nothing beyond it", want: check.StaleAccepted, script: relisted(put("ann", 3, "y"))},
	{name: "rule 10: so the old listing may be named", script: relisted(put("ann", 3, "y").stale("d/", 0, 2))},
	{name: "rule 10: the last page forgives", script: relisted(list("ann", "d/", "d/b", "d/c").after("d/a"), put("ann", 3, "y"))},
	{name: "rule 10: and then the old listing is gone", needless: 1,
		script: relisted(list("ann", "d/", "d/b", "d/c").after("d/a"), put("ann", 3, "y").stale("d/", 0, 2))},
	{name: "rule 10: but one from before a reset", script: []op{
		put("ann", 1, "d/x").slow(3), reset("ann"), list("ann", "d/"), get("bob", "z", 0), get("bob", "z", 0), put("ann", 2, "y").stale("d/", 0, 1),
	}},
	{name: "rule 10: nor an update", script: []op{put("bob", 1, "d/x"), list("ann", "d/", "d/x"), put("bob", 2, "d/x"), put("ann", 3, "y")}},
	{name: "rule 10: a name is missing", want: check.WrongListing, script: []op{put("bob", 1, "d/x"), list("ann", "d/")}},
	{name: "rule 10: a name is foreign", want: check.WrongListing, script: []op{list("ann", "d/", "e/x")}},
	{name: "rule 4: a 304 that proves the content held replaces", script: moved(rejected, get("ann", "x", 2).notModified(), put("ann", 3, "y"))},
	{name: "rule 4: one that proves nothing does not", want: check.StaleAccepted, script: moved(rejected, get("ann", "x", 2).notModified().unseen(), put("ann", 3, "y"))},
	{name: "rule 4: nor does a cancelled fetch", want: check.StaleAccepted, script: moved(rejected, get("ann", "x", 2).lost().unseen(), put("ann", 3, "y"))},
	{name: "rule 6: neither permits a write", want: check.UnreadAccepted, script: moved(get("cy", "x", 2).notModified().unseen(), put("cy", 3, "x"))},
	{name: "rule 6: so its rejection is needed", script: moved(get("cy", "x", 2).unseen(), put("cy", 3, "x").unread("x"))},

	{name: "rule 11: a fetch during an upload replaces nothing", want: check.StaleAccepted, script: moved(rejected, put("ann", 3, "y").uploading(1), get("ann", "x", 2))},
	{name: "rule 11: unless the upload may have arrived later", script: moved(rejected, put("ann", 3, "y").slow(1), get("ann", "x", 2))},
	{name: "rule 11: it does replace for the next commit", script: moved(rejected, rejected.uploading(2), get("ann", "x", 2), put("ann", 3, "z"))},
	{name: "rule 11: and that commit hides nothing", want: check.StaleAccepted, script: moved(rejected, put("ann", 4, "y").uploading(2), get("ann", "x", 2), put("ann", 3, "z"))},
	{name: "rule 11: it permits no write", want: check.UnreadAccepted, script: moved(put("cy", 3, "x").uploading(1), get("cy", "x", 2))},
	{name: "rule 11: nor does a fetch that is pipelined ahead", want: check.UnreadAccepted, script: moved(get("cy", "x", 2).uploading(0), put("cy", 3, "x").uploading(0).concurrent())},
	{name: "rule 11: a retry arrives anew", script: moved(put("cy", 3, "x").key("k").lost().uploading(0), get("cy", "x", 2), put("cy", 3, "x").key("k").lost(), get("di", "x", 3))},

	{name: "rule 12: another shard", script: both(put("ann", 3, "y").uploading(1), put("ann", 2, "x"))},
	{name: "rule 12: in scope commit", scope: readgate.ScopeCommit, script: both(put("ann", 3, "y").uploading(1), put("ann", 2, "x"))},
	{name: "rule 12: an edit of the same shard", scope: readgate.ScopeCommit, script: both(edit("ann", 3, "x").uploading(1), put("ann", 2, "x"))},
	{name: "rule 12: an append to a parallel creation", scope: readgate.ScopeCommit, script: []op{edit("ann", 2, "x").uploading(1), put("ann", 1, "x")}},
	{name: "rule 12: not a replacement of the whole", want: check.StaleAccepted, script: both(put("ann", 3, "x").uploading(1), edit("ann", 2, "x"))},
	{name: "rule 12: nor a delete", want: check.StaleAccepted, script: both(remove("ann", 3, "x").uploading(1), edit("ann", 2, "x"))},
	{name: "rule 12: those are rejected", script: both(put("ann", 3, "x").stale("x", 1, 2).uploading(1), edit("ann", 2, "x"))},
	{name: "rule 12: not if another session moved it too", want: check.StaleAccepted, script: both(
		put("ann", 4, "y").uploading(3), put("ann", 2, "x"), get("bob", "x", 2), put("bob", 3, "x"))},
	{name: "rule 12: a parallel commit retires nothing for it", want: check.StaleAccepted, scope: readgate.ScopeCommit, script: both(
		put("ann", 4, "z").uploading(3), put("ann", 2, "y"), get("bob", "x", 1), put("bob", 3, "x"))},
	{name: "rule 12: a rejection by itself is needless", needless: 1, script: bySelf},
	{name: "rule 12: whenever it arrived", needless: 1, script: both(put("ann", 3, "y").stale("x", 1, 2).slow(1), put("ann", 2, "x"))},
	{name: "rule 12: unless the other commit may have missed the read", script: []op{
		put("ann", 1, "x"), put("ann", 2, "x"), get("ann", "x", 1).concurrent(), put("ann", 3, "y").stale("x", 1, 2),
	}},

	{name: "a page shows a later create without an earlier", want: check.TornListing, script: twoCreates("d/y")},
	{name: "a page may show the earlier alone", script: twoCreates("d/x")},
	{name: "a page shows half of a commit", want: check.TornListing, script: []op{
		list("ann", "d/"), put("bob", 1, "d/x", "d/y"), list("cy", "d/", "d/x").concurrent(),
	}},
	{name: "a page fits after a name has come and gone", script: append(twoCreates("d/y"), remove("bob", 3, "d/x").concurrent())},
	{name: "a page fits a lost delete", script: append(twoCreates("d/y"), remove("bob", 3, "d/x").lost().concurrent())},
	{name: "a page fits neither before nor after a name has come and gone", want: check.TornListing, script: append(twoCreates("d/y"),
		remove("cy", 3, "d/y").concurrent(), remove("bob", 4, "d/x").concurrent())},

	{name: "a rejection names a read never made", want: check.UnjustifiedRejection, needless: 1, script: moved(put("cy", 3, "y").stale("x", 1, 2))},
	{name: "a rejection omits a read", want: check.IncompleteRejection, script: moved(get("ann", "z", 0), put("bob", 4, "z"), put("ann", 5, "y").stale("z", 0, 4))},
	{name: "a rejection omits the oldest read", want: check.IncompleteRejection, script: moved(get("ann", "x", 2), put("bob", 4, "x"), put("ann", 5, "y").stale("x", 2, 4))},
	{name: "stale_read outranks a 412", want: check.IncompleteRejection, script: moved(put("ann", 3, "y").fails(http.StatusPreconditionFailed, "precondition_failed"))},
	{name: "unread_target outranks not_your_turn", want: check.IncompleteRejection, needless: 1, script: moved(put("cy", 3, "x").notYourTurn("x"))},
	{name: "not_your_turn is needless", needless: 1, script: moved(put("bob", 3, "x").notYourTurn("x"))},

	{name: "a retry replays a lost outcome", script: []op{put("ann", 1, "x").key("k").lost(), get("bob", "x", 1), put("ann", 1, "x").key("k").replayed()}},
	{name: "keys belong to their session", script: []op{put("ann", 1, "x").key("k"), put("bob", 2, "y").key("k")}},
	{name: "a retry gets another position", want: check.TwoOutcomes, script: []op{put("ann", 1, "x").key("k"), put("ann", 1, "x").at(2).key("k").replayed()}},
	{name: "a rejected key is accepted", want: check.TwoOutcomes, script: moved(rejected.key("k"), reset("ann"), put("ann", 3, "y").key("k"))},
	{name: "a key is reused", want: check.TwoOutcomes, script: []op{put("ann", 1, "x").key("k"), put("ann", 1, "y").key("k").replayed()}},
	{name: "a replay is not marked", want: check.FalseReplay, script: []op{put("ann", 1, "x").key("k"), put("ann", 1, "x").key("k")}},
	{name: "a replay of nothing", want: check.FalseReplay, script: []op{put("ann", 1, "x").key("k").replayed()}},
	{name: "a lost commit shows at two positions", want: check.AppliedTwice, script: []op{
		get("cy", "x", 0), put("ann", 1, "x").lost(), get("bob", "x", 1), get("bob", "x", 2).holding(1),
	}},
	{name: "a retry runs a lost commit again", want: check.AppliedTwice, script: []op{
		get("cy", "x", 0), put("ann", 1, "x").key("k").lost(), get("ann", "x", 1), put("ann", 1, "x").at(2).key("k"),
	}},
}

func TestScripts(t *testing.T) {
	for _, s := range scripts {
		t.Run(s.name, func(t *testing.T) {
			r := play(s.scope, s.script)
			if got := slices.Collect(maps.Keys(r.Found)); fmt.Sprint(got) != "["+string(s.want)+"]" || r.Needless != s.needless {
				t.Errorf("want %q alone and %d needless rejections, got\n%v", s.want, s.needless, r)
			}
		})
	}
}

func TestARejectionByAParallelCommitIsAViolationIfStrict(t *testing.T) {
	r := check.Ops(history.Header{}, schedule(bySelf), check.Options{Strict: true})
	if len(r.Found) != 1 || r.Found[check.SelfRejected] != 1 || r.BySelf != 1 {
		t.Errorf("want %q alone, got\n%v", check.SelfRejected, r)
	}
}

func ExampleReport() {
	fmt.Print(play(readgate.ScopeSession, moved(put("ann", 3, "y"))))
	// Output:
	// promise 2: a commit was accepted on a stale read
	//   the commit at position 3 was accepted, though its read of "x" went stale at 2:
	//   00:00:00.000000020 +5ns "ann" get "x" -> 200 version 1 (1 bytes, hash 65cd25028f98f158)
	//   00:00:00.000000040 +5ns "bob" commit [write "x" (1 bytes, hash fb95a7322f5da314)] -> 200 position 2
	//   00:00:00.000000050 +5ns "ann" commit [write "y" (1 bytes, hash 7324dc1e7e9474f0)] -> 200 position 3
	//
	// 5 ops of 2 sessions: 2 reads, 3 commits accepted, 0 rejected, 0 of unknown outcome
	// 0 needless rejections, 0 of them not_your_turn and 0 by a parallel commit
	// 0 answers needed an excuse
	//        1  promise 2: a commit was accepted on a stale read
}
