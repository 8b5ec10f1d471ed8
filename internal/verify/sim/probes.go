package main

// reachedPrefix starts a line of a run's output that is to be counted.
const reachedPrefix = "reached: "

// probes names the rare paths that are counted, to show that the simulation gets there.
// Each has a marker in the product's source; see markers.go.
var probes = []string{
	"stale view refreshed",
	"arrival in doubt",
	"commit judged by a kept view",
	"kept view missed an event",
	"kept views evicted",
	"commit rejected by the leader",
	"large read set sifted",
	"large read set sifted again",
	"checks refreshed",
	"blob staged again",
	"read older than the window",
	"fetch not yet in a sent set",
	"read shed",
	"partition copied",
	"replica behind the cut",
	"blob repaired",
	"blob swept",
	"history trimmed",
	"fingerprint of a session made",
	"fingerprint reset",
	"filter renewed",
	"retired reads skipped",
	"session loaded from parts",
	"session pruned",
	"records merged",
	"log cut",
	"snapshot sent",
	"leader elected",
	"new seat taken",
	"joint swap proposed",
	"former member's log dropped",
	"old seat resumed",
	"old disk noticed",
	"old disk noticed by a note",
	"bound taken from every voter",
	"disk vouched for",
	"tenure superseded",
	"absent voter excused",
	"logs found to differ",
	"damaged files set aside",
}
