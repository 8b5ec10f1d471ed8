package main

// plants are bugs that the simulation has to find.
var plants = map[string][]edit{
	"swap-beside-a-twin": { // in one entry, though the old seat may be running on another host
		{consensusPackage, "old == 0 || slices.Contains(r.Kept, old)", "true"},
	},
	"skipped-read-record": {
		after(sessionPackage, "version readgate.Position, read *event.Read) {\n", "if at%16 == 0 { return }\n"),
	},
	"skipped-log-sync": {
		skipSync("w.opts.Sequential"),
	},
	"skipped-blob-sync": {
		skipSync("!w.opts.Sequential"),
	},
	"early-retirement": { // a fetch replaces reads that no commit has been judged by
		{sessionPackage, "old.decided != 0 && old.decided <= r.began && ", ""},
	},
	"retirement-by-position": { // of reads that were recorded while the commit was in flight
		{sessionPackage, "return r.last <= d.View", "return true"},
	},
	"broken-fetch-replaces": {
		{sessionPackage, "read.fetched = read.fetched && kind == event.KindDelivered\n", ""},
	},
	"silent-prune": {
		{sessionPackage, "= nil, 0, nil, true }", "= nil, 0, nil, false }"},
	},
	"ignored-fingerprint": { // a pruned session passes for new
		{replicaPackage, "m.Settings.Restored); r.marked(q.Session, s) {", "m.Settings.Restored); false {"},
	},
	"trusting-window": { // what the window has forgotten passes
		{sequencerPackage, "return w.horizon <= c.AsOf", "return true"},
	},
	"unchecked-key": {
		{sequencerPackage, " || !s.activity.proves(c.Key)", ""},
	},
	"unchecked-view": {
		{sequencerPackage, "complete := c.Fenced ||", "complete := true ||"},
	},
	"early-verdict": { // before its batch has committed
		{consensusPackage, "o.flying[0].index <= o.applied.index", "true"},
	},
	"early-cut": { // behind what has been applied, saved or not
		{consensusPackage, "o.cut = max(o.cut, o.cutIndex())", "o.cut = o.applied.index"},
	},
	"trusted-old-disk": {
		{consensusPackage, ".Mark.Before(e.yours) {", ".Mark.Before(e.yours) && false {"},
		{consensusPackage, "holdOff = stragglerWait + time.Second", "holdOff = 0"},
	},
	"one-copy-of-a-blob": {
		{"readgate/internal/core/cluster", "return acks > len(replicas)/2", "return acks > 0"},
	},
	"early-sweep": { // of blobs that a commit may still name
		{replicaPackage, "now-2*event.Lifetime)", "now)"},
		{replicaPackage, "<= id.Born+event.Lifetime", "< 0"},
	},
	"unannounced-fetch": { // a record alone lets its session write
		{sequencerPackage, "!slices.ContainsFunc(fetch.Tickets, s.ledgers.Has)", "len(fetch.Tickets) == 0"},
	},
	"ignored-withdrawal": {
		{sessionPackage, "s.advance(h, at)\n\tif kind != event.KindDelivered {", "if kind == event.KindWithdrawn {\nreturn\n}\ns.advance(h, at)\nif kind != event.KindDelivered {"},
	},
}

// skipSync has the blob stores that meet a condition acknowledge what they have not synced.
func skipSync(condition string) edit {
	const sync = "if err := seg.file.SyncData(); err != nil {\n\t\treturn err\n\t}\n\n\tw.mu.Lock()"
	return edit{"readgate/internal/storage/blob", sync, "if " + condition + " {} else " + sync}
}
