package node_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/core/cluster"
	"readgate/internal/net/rpc"
	"readgate/internal/node"
	"readgate/internal/node/nodetest"
	"readgate/internal/verify/knownbug"
)

// A tale is one agent's part in a test that many share. Its steps are a script's, joined by commas. In them @ is the
// tale's own name, # a number that no other step has, and % the version of its first accepted commit.
type tale struct {
	*stage
	name    string
	node    int
	steps   int
	version string
}

// do takes some steps, and returns the last answer. A step may say what its answer begins with.
func (t *tale) do(steps string) (got string) {
	t.t.Helper()
	for step := range strings.SplitSeq(steps, ", ") {
		if t.steps++; step == "" {
			continue
		}
		step = strings.NewReplacer("@", t.name, "#", fmt.Sprint(t.steps), "%", t.version).Replace(step)
		request, want, _ := strings.Cut(step, " => ")
		if got = t.Do(fmt.Sprint(request, " node=", t.node)); !strings.HasPrefix(got, want) {
			t.t.Errorf("%s got %q, want %q", request, got, want)
		} else if version, ok := strings.CutPrefix(got, "accepted "); ok && t.version == "" {
			t.version = strings.Fields(version)[0]
		}
		time.Sleep(20 * hop)
	}
	return got
}

// doEach takes some steps for each number below a count.
func (t *tale) doEach(count int, format string) {
	for i := range count {
		t.do(fmt.Sprintf(format, i))
	}
}

// talesOf begins a tale for each of some names.
func talesOf[T any](s *stage, node int, cases map[string]T) (tales []*tale) {
	for _, name := range slices.Sorted(maps.Keys(cases)) {
		tales = append(tales, &tale{stage: s, name: name, node: node})
	}
	return tales
}

// lossesOfACopy are the ways to lose what a follower knows of a first copy.
var lossesOfACopy = map[string]func(s *stage, lost int){
	"killed":    func(s *stage, lost int) { s.Kill(lost) },
	"stopped":   func(s *stage, lost int) { s.Stop(lost) },
	"cut off":   func(s *stage, lost int) { s.isolate(lost) },
	"restarted": func(s *stage, lost int) { s.Kill(lost); s.restart(lost) },
	"all restarted": func(s *stage, _ int) {
		s.Crash(s.all()...)
		s.restart(s.all()...)
	},
	"removed": func(s *stage, lost int) {
		leader, id := s.Leader(), s.Nodes[lost].Gateway().Self
		s.Kill(lost)
		s.must(s.Nodes[leader].Remove(s.t.Context(), id))
		s.eventually("the node leaves the map", func() bool { return s.Nodes[leader].Gateway().Directory.Map().Node(id) == nil })
	},
}

func inParts(nodes int) nodetest.Options {
	return nodetest.Options{Nodes: nodes, Found: func(s *cluster.Settings) { s.Rules.Parts = "board/" }}
}

// withEachLoss plays a test once for each of those. Its agents are to use the node next.
func withEachLoss(t *testing.T, test func(s *stage, next int, lose func())) {
	t.Parallel()
	for name, loss := range lossesOfACopy {
		t.Run(name, func(t *testing.T) {
			play(t, inParts(4), func(s *stage) {
				_, lost, next := s.roles()
				s.Run("sleep 1s")
				test(s, next, func() {
					loss(s, lost)
					s.Run("sleep 2s")
				})
			})
		})
	}
}

// A kindOfRead is made after some setup, goes stale by a change, and can be ended in several ways.
type kindOfRead struct {
	setup, read, change string
	endings             map[string]string
}

const (
	writeText = `owner@ get @/s, owner@ put @/s a1\nb1\n => accepted`
	alterText = `owner@ put @/s a2\nb1\n => accepted`
	writeSum  = `owner@ put @/s {"n":0} => accepted`
	addName   = "owner@ put @/new a => accepted"
	fetch     = "@ get @/s"
	misfit    = "@ add @/s /none 1 key=# => edit_mismatch"
	overdraw  = "@ add @/s /n -1 min=0 key=#"
)

var kindsOfReads = map[string]kindOfRead{
	"fetch":   {writeText, fetch, alterText, map[string]string{"fetch": fetch, "call": fetch + " call=#", "diff": fetch + " diff-from=%"}},
	"absence": {"", fetch, "owner@ put @/s a => accepted", map[string]string{"fetch": fetch}},
	"head":    {writeText, "@ head @/s", alterText, map[string]string{"fetch": fetch, "page-and-fetch": "@ feed @/ since=v0, @ get @/s"}},
	"part":    {writeText, "@ get @/s?lines:a", alterText, map[string]string{"part": "@ get @/s?lines:a", "fetch": fetch}},
	"copy":    {writeText, "giver@ get @/s, @ copy giver@", alterText, map[string]string{"fetch": fetch}},
	"listing": {writeText, "@ list @/", addName, map[string]string{"listing": "@ list @/", "pages": "@ list @/ limit=1, @ list @/ after=@/new"}},
	"search":  {writeText, "@ search @/ text=a names=yes", addName, map[string]string{"search": "@ search @/ text=a names=yes"}},
	"hit":     {writeText, "@ search @/ text=b", alterText, map[string]string{"fetch": fetch}},
	"page": {writeText, "@ feed @/ since=%", addName, map[string]string{
		"page": "@ feed @/ since=%", "pages": "@ feed @/ since=v0 limit=1, @ feed @/ since=%",
	}},
	"shard-on-a-page": {writeText, "@ feed @/ since=v0", alterText, map[string]string{"page-and-fetch": "@ feed @/ since=v0, @ get @/s"}},
	"misfit": {writeSum, misfit, `owner@ put @/s {"n":1} => accepted`, map[string]string{
		"fetch": fetch, "misfit": misfit, "unread": "@ put @/s x => unread_target", "bounds": "@ add @/s /n -5 min=0 key=# => out_of_bounds",
	}},
	"wrong-version": {writeText, "@ append @/s x version=v0 => stale_read", alterText, map[string]string{
		"fetch": fetch, "wrong-version": "@ append @/s x version=v0 => stale_read",
	}},
	"condition": {writeText, "@ append @/s x if-match=v0 => precondition_failed", alterText, map[string]string{
		"fetch": fetch, "condition": "@ append @/s x if-match=v0 => precondition_failed",
	}},
	"existence": {writeSum, "@ put @/s x => unread_target", "owner@ delete @/s => accepted", map[string]string{"fetch": fetch, "misfit": misfit}},
	"bounds":    {writeSum, overdraw + " => out_of_bounds", `owner@ put @/s {"n":5} => accepted`, map[string]string{"fetch": fetch}},
	"no-line": {
		`owner@ put board/@ a1\n`, "@ takeline board/@ a2 mine key=# => nothing_to_take", `owner@ put board/@ a2\n`,
		map[string]string{"fetch": "@ get board/@", "part": "@ get board/@?lines:a2"},
	},
	"empty-folder": {"", "@ take @/ mine@/ key=# => nothing_to_take", addName + ", owner@ delete @/new => accepted", map[string]string{
		"listing": "@ list @/", "take": "@ take @/ mine@/ key=# => nothing_to_take",
	}},
	"name-in-use": {
		"owner@ put @/a x + put mine@/a x => accepted", "@ take @/ mine@/ key=# => name_in_use", "owner@ delete @/a + delete mine@/a => accepted",
		map[string]string{"take": "@ take @/ mine@/ key=#"},
	},
}

// An endedRead is a kind of read with one of its endings, and what its agent does with it before it goes stale.
type endedRead struct {
	kindOfRead
	ending, meanwhile string
}

func endedReads() map[string]endedRead {
	const decide = ", @ put notes@ x => accepted"
	all := map[string]endedRead{}
	for name, kind := range kindsOfReads {
		for how, ending := range kind.endings {
			all[name+"-by-"+how] = endedRead{kind, ending, ""}
			all[name+"-repeated-by-"+how] = endedRead{kind, ending, kind.read + decide}
		}
	}
	return all
}

// The first copy of the commit with the key k has gone to the node that is lost, just before that was.
func TestNoEndOfAReadLetsAStaleRetryPass(t *testing.T) {
	withEachLoss(t, func(s *stage, next int, lose func()) {
		cases := endedReads()
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			c := cases[tale.name]
			tale.do(c.setup + ", " + c.read + ", @ put notes@ x => accepted")
		}
		lose()
		for _, tale := range tales {
			c := cases[tale.name]
			tale.do(c.meanwhile + ", " + c.change + ", " + c.ending + ", @ put out@ old key=k => stale_read")
			tale.do(c.ending + ", @ put out@ new key=l => accepted")
		}
	})
}

func TestNoEndOfAReadRejectsWhileAllNodesRun(t *testing.T) {
	play(t, inParts(3), func(s *stage) {
		s.Run("sleep 1s")
		cases := endedReads()
		for _, tale := range talesOf(s, 1, cases) {
			c := cases[tale.name]
			tale.do(strings.Join([]string{c.setup, c.read, "@ put notes@ x => accepted", c.meanwhile, c.change, c.ending, "@ put out@ x key=k => accepted"}, ", "))
		}
	})
}

func TestAgentThatEndsAReadBeforeEachAttemptLosesTwoAtMost(t *testing.T) {
	withEachLoss(t, func(s *stage, next int, lose func()) {
		cases := map[string]string{
			"follower":  "owner@ put @/# x, @ feed @/ since=v0",
			"two-pages": "owner@ put @/a# x, @ feed @/ since=v0, owner@ put @/b# x, @ feed @/ since=v0",
			"poller":    "owner@ put @/a x, owner@ delete @/a, @ take @/ mine@/ key=#, owner@ put @/a x, owner@ delete @/a, @ take @/ mine@/ key=#",
			"prober":    `owner@ put @/s {"n":#}, ` + misfit + `, owner@ put @/s {"n":#}, ` + misfit,
		}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			tale.do(cases[tale.name] + ", @ put notes@ x => accepted")
		}
		lose()
		for _, tale := range tales {
			lost := 0
			for attempt := range 9 {
				if lost++; strings.HasPrefix(tale.do(cases[tale.name]+", @ put out@# x key=#"), "accepted") {
					lost = 0
				} else if lost > 2 {
					s.t.Errorf("%s lost its attempt %d, and the two before", tale.name, attempt)
				}
			}
		}
	})
}

// The read is still current when a refusal that tells less ends it, and when other work is accepted.
func TestReadThatNoOtherStandsForOutlastsAnAccept(t *testing.T) {
	const (
		setup  = `owner@ put board/@ {"n":0}, @ add board/@ /none 1 key=# => edit_mismatch`
		change = `owner@ put board/@ {"n":0,"none":0}`
		bounds = "@ add board/@ /n -1 min=0 key=# => out_of_bounds"
		unread = "@ put board/@ x => unread_target"
		accept = ", @ put notes@ x key=# => accepted"
	)
	withEachLoss(t, func(s *stage, next int, lose func()) {
		cases := map[string]struct{ read, ending, change string }{
			"bounds":    {setup, bounds, change},
			"unread":    {setup, unread, change},
			"no-line":   {setup, "@ takeline board/@ open mine key=# => nothing_to_take", change},
			"existence": {`owner@ put board/@ {"n":0}, ` + unread, bounds, "owner@ delete board/@, @ put notes@ x, @ get board/@"},
			"name-in-use": {
				"owner@ put @/a x + put mine@/a x, @ take @/ mine@/ key=# => name_in_use",
				"owner@ delete @/a, @ take @/ mine@/ key=# => nothing_to_take, @ put notes@ x key=# => stale_read @/*, @ list @/", "owner@ delete mine@/a",
			},
		}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			tale.do(cases[tale.name].read)
		}
		lose()
		for _, tale := range tales {
			c := cases[tale.name]
			tale.do(c.ending + accept + accept + ", " + c.change + ", @ put out@ old key=k => stale_read, @ get board/@, @ put out@ new key=l => accepted")
		}
	})
}

func TestReadThatOutlastsAnAcceptMakesNoLaterOneCount(t *testing.T) {
	play(t, inParts(3), func(s *stage) {
		_, lost, next := s.roles()
		agent := &tale{stage: s, name: "agent", node: next}
		agent.do(writeSum + ", " + misfit)
		lossesOfACopy["restarted"](s, lost)
		agent.do("sleep 2s, @ put @/s x => unread_target, @ put notes x key=# => accepted, @ get news, @ put notes x key=# => accepted")
		agent.do("owner put news 1, @ get news, @ put notes x key=# => accepted")
		agent.do(`owner@ put @/s {"n":1}, @ put out old key=k => stale_read @/s`)
	})
}

// Each of the two rejections names a subject that has a forgiven read, but the read that counts was stale too.
func TestAttemptsThatWereLostAnywayExcuseNoRetry(t *testing.T) {
	const take = "@ take @/ mine@/ key=# => nothing_to_take"
	withEachLoss(t, func(s *stage, next int, lose func()) {
		kinds := map[string]struct{ read, change string }{
			"page":         {"@ feed @/ since=v0", "owner@ put @/# x"},
			"fetch":        {fetch, "owner@ put @/s #"},
			"misfit":       {misfit, `owner@ put @/s {"n":#}`},
			"empty-folder": {take, "owner@ put @/a x, owner@ delete @/a"},
		}
		cases := map[string]string{}
		for name, k := range kinds {
			attempt := strings.Join([]string{k.read, "@ put notes@ x => accepted", k.change, k.read, k.change, "@ put out@ x key=# => stale_read", k.read}, ", ")
			cases[name+"-before"], cases[name+"-after"] = attempt+", "+attempt, attempt+", "+attempt
		}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			if tale.do("@ get board@"); strings.HasSuffix(tale.name, "-before") {
				tale.do(cases[tale.name])
			}
		}
		lose()
		for _, tale := range tales {
			if strings.HasSuffix(tale.name, "-after") {
				tale.do(cases[tale.name])
			}
			tale.do("owner@ put board@ x, @ get board@, @ put out@ old key=k => stale_read board@")
		}
	})
}

func TestRejectionExcusesOnlyTheReadThatItNamed(t *testing.T) {
	const (
		rejected = ", @ put notes@ y => stale_read"
		listing  = "@ list @/"
		search   = "@ search @/ text=z names=yes"
		matches  = "owner@ put @/s z => accepted"
	)
	withEachLoss(t, func(s *stage, next int, lose func()) {
		cases := map[string]struct{ reads, rejection, change, ending string }{
			"another-part": {
				"@ get @/s?lines:a, @ get @/s?lines:b", alterText + rejected + ", @ get @/s?lines:a", `owner@ put @/s a2\nb2\n`, "@ get @/s?lines:b",
			},
			"another-search": {
				search + ", @ search @/ text=a2 names=yes", alterText + rejected + ", @ search @/ text=a2 names=yes", `owner@ put @/s a2\nz`, search,
			},
			"a-listing":       {search + ", " + listing, addName + rejected + ", " + listing, matches, search},
			"a-search":        {search + ", " + listing, matches + rejected + ", " + search, addName, listing},
			"unread-head":     {"@ head @/s", "@ put @/s x => unread_target", alterText, fetch},
			"unread-itself":   {"", "@ put @/s x => unread_target", "owner@ delete @/s", fetch},
			"a-wrong-version": {fetch, "@ put @/s x version=v0 => stale_read", alterText, fetch},
			"a-refusal": {
				"@ get @/s?lines:b, @ append @/s x if-match=v0 => precondition_failed",
				alterText + rejected + ", @ append @/s x if-match=v0 => precondition_failed", `owner@ put @/s a2\nb2\n`, fetch,
			},
			"kept-part": {
				"@ get @/s?lines:a, @ get @/s?lines:b, @ put notes@ x", `owner@ put @/s a1\nb2\n, @ get @/s?lines:b`, "", `owner@ put @/s a2\nb2\n` + rejected + ", @ get @/s?lines:a",
			},
			"kept-shard": {
				fetch + ", @ get @/t, @ put notes@ x", alterText + ", " + fetch + ", owner@ put @/t 1, @ get @/t", "", "owner@ put @/t 2" + rejected + ", @ get @/t",
			},
			"kept-beside-unread": {
				"@ get @/s?lines:a, @ put notes@ x", alterText + ", @ get @/s?lines:a", "", "@ put @/s x => unread_target, @ get @/s",
			},
		}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			tale.do(writeText + ", " + cases[tale.name].reads + ", " + cases[tale.name].rejection)
		}
		lose()
		for _, tale := range tales {
			c := cases[tale.name]
			tale.do(c.change + ", " + c.ending + ", @ put out@ old key=k => stale_read, @ get @/s, " + listing + ", " + search + ", @ put out@ new key=l => accepted")
		}
	})
}

func TestRejectionWhoseNamesAreNotInTheLogExcusesOnlyWhatWasStaleByThen(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3, Configure: func(c *node.Config) { c.MaxLoggedNameBytes = 1 }}, func(s *stage) {
		_, lost, next := s.roles()
		s.Kill(lost)
		const rejected = "@ get @/s, @ get @/t, owner@ put @/s 1, @ put notes@ x => stale_read, @ get @/s, "
		cases := map[string]string{
			"named":   "@ put out@ x key=k => accepted",
			"unnamed": "owner@ put @/t 1, @ get @/t, @ put out@ old key=k => stale_read, @ get @/t, @ put out@ x key=l, @ get @/t, @ put out@ x key=m => accepted",
		}
		for _, tale := range talesOf(s, next, cases) {
			tale.do(rejected + cases[tale.name])
		}
	})
}

func TestReceiptExcusesOnlyTheReadsThatWereReplacedBeforeIt(t *testing.T) {
	const (
		refresh = "owner@ put @/board #, @ get @/board"
		offer   = "@ put notes@ y offer=@ => stale_read"
	)
	withEachLoss(t, func(s *stage, next int, lose func()) {
		cases := map[string]struct{ before, after, want string }{
			"before":         {refresh, "", "accepted"},
			"after":          {"", refresh, "stale_read"},
			"both":           {refresh, refresh, "stale_read"},
			"offer-repeated": {"", refresh + ", " + offer, "stale_read"},
		}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			tale.do(writeText + ", @ get @/s, @ get @/board, @ put notes@ x, " + cases[tale.name].before + ", " + alterText + ", " + offer)
		}
		lose()
		for _, tale := range tales {
			c := cases[tale.name]
			if tale.do(c.after + ", @ put out@ old key=k echo=@ offer=next@ => " + c.want); c.want != "accepted" {
				tale.do("@ put out@ new key=l echo=next@ => accepted")
			}
		}
	})
}

func TestReadsThatAFullListHasLeftOutOutlastOneRejection(t *testing.T) {
	const shards = 260
	play(t, inParts(3), func(s *stage) {
		_, lost, next := s.roles()
		cases := map[string]string{
			"a-rejection":       "@ put other@ x key=j => stale_read, @ get @/0",
			"one-of-them-stale": "owner@ put @/0 2, @ put other@ x => stale_read, @ get @/0",
			"a-reset":           "@ keep @/259",
		}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			tale.doEach(shards, "@ get @/%d")
			tale.do("@ put notes@ x => accepted")
		}
		s.Kill(lost)
		for _, tale := range tales {
			tale.doEach(shards, "owner@ put @/%d 1, @ get @/%[1]d")
			tale.do(cases[tale.name] + ", @ put out@ old key=k => stale_read, @ get @/259")
			if !strings.HasPrefix(tale.do("@ put out@ new key=l"), "accepted") {
				tale.do("@ get @/259, @ put out@ new key=m => accepted")
			}
		}
	})
}

func TestRejectionNamesEachOfManyReplacedReads(t *testing.T) {
	const shards = 100
	play(t, inParts(3), func(s *stage) {
		_, lost, next := s.roles()
		agent := &tale{stage: s, name: "agent", node: next}
		agent.doEach(shards, "@ get @/%d")
		agent.do("@ put notes x => accepted")
		s.Kill(lost)
		agent.doEach(shards, "owner put @/%d 1, @ get @/%[1]d")
		if named := strings.Count(agent.do("@ put out old key=k => stale_read"), ">"); named != shards {
			s.t.Errorf("the rejection names %d reads", named)
		}
		agent.do("@ get @/0, @ put out new key=l => accepted")
	})
}

// Some clients cancel every call once its time limit has passed, also one that has long been answered.
func TestNoticeThatComesLongAfterItsAnswerLetsAnAgentWrite(t *testing.T) {
	play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
		s.Run("owner put plan 1 => accepted v1")
		var got string
		for call := 1; call <= 3; call++ {
			s.Run(fmt.Sprintf("agent get plan call=%d => v1 1 \n sleep 1s \n agent cancel %[1]d \n sleep 1s", call))
			got = s.Do("agent put plan 2")
		}
		knownbug.Open(s.t, "mcp-signal-cancels-answered-read", got != "unread_target plan", "the third attempt got %s", got)
	})
}

// The giver's call has replaced a stale read, which the receiver therefore holds in reserve.
const inReserve = "giver@ get @/s, giver@ put notes@ x => accepted, %s, giver@ get @/s call=1%s, @ copy giver@"

func TestReserveOutlastsAWriteThatNoFetchHasPermitted(t *testing.T) {
	const remove = "owner@ delete @/s => accepted"
	play(t, inParts(3), func(s *stage) {
		cases := map[string]struct{ setup, change, write, want string }{
			"append":          {writeText, alterText, "@ append @/s x => accepted", "stale_read"},
			"add":             {writeSum, `owner@ put @/s {"n":1}`, "@ add @/s /n 1 key=# => accepted", "stale_read"},
			"line":            {writeText, alterText, "@ takeline @/s b1 mine key=# => accepted", "stale_read"},
			"create":          {writeText, remove, "@ put @/s x => accepted", "stale_read"},
			"create-and-put":  {writeText, remove, "@ put @/s x => accepted, @ put @/s y => accepted", "stale_read"},
			"delete":          {writeText, remove, "@ delete @/s => accepted", "stale_read"},
			"edit-of-a-part":  {writeText, alterText, "@ get @/s?lines:b, @ edit @/s b1 b2 => accepted", "stale_read"},
			"cancelled-fetch": {writeText, alterText, "@ get @/s call=2, @ put @/s x => accepted, @ cancel 2", "stale_read"},
			"fetch":           {writeText, alterText, "@ get @/s, @ put @/s x => accepted", "accepted"},
			"call":            {writeText, alterText, "@ get @/s call=2, @ put @/s x => accepted", "accepted"},
		}
		for _, tale := range talesOf(s, 1, cases) {
			c := cases[tale.name]
			tale.name = "board/" + tale.name
			tale.do(c.setup + ", " + fmt.Sprintf(inReserve, c.change, "") + ", " + c.write + ", giver@ cancel 1, @ put out@ x => " + c.want)
			tale.do("@ get @/s, @ put out@ y => accepted")
		}
	})
}

func TestReserveThatAFetchHasReplacedCountsOnlyIfItsGiverCancels(t *testing.T) {
	test := func(wantIfCancelled string) func(*stage, int, func()) {
		return func(s *stage, next int, lose func()) {
			cases := map[string]struct{ giversFetch, cancel, want string }{
				"whole":           {"", "", "accepted"},
				"diff":            {" diff-from=%", "", "accepted"},
				"whole-cancelled": {"", "giver@ cancel 1", wantIfCancelled},
				"diff-cancelled":  {" diff-from=%", "giver@ cancel 1", wantIfCancelled},
			}
			tales := talesOf(s, next, cases)
			for _, tale := range tales {
				told := alterText + ", giver@ put notes@ y => stale_read" // or the giver's own forgiven read would count for the receiver
				tale.do(writeText + ", " + fmt.Sprintf(inReserve, told, cases[tale.name].giversFetch) + ", @ put begun@ x => accepted, " + cases[tale.name].cancel)
			}
			lose()
			for _, tale := range tales {
				tale.do("@ get @/s, @ put out@ x key=k => " + cases[tale.name].want + ", @ get @/s, @ put out@ y key=l => accepted")
			}
		}
	}
	t.Run("a node is lost", func(t *testing.T) { withEachLoss(t, test("stale_read")) })
	t.Run("all nodes run", func(t *testing.T) {
		play(t, inParts(3), func(s *stage) {
			s.Run("sleep 1s")
			test("accepted")(s, 1, func() {})
		})
	})
}

func TestReserveThatAJoinBringsBackCountsOnlyIfItsGiverCancels(t *testing.T) {
	withEachLoss(t, func(s *stage, next int, lose func()) {
		cases := map[string]struct{ cancel, want string }{"kept": {"", "accepted"}, "cancelled": {"giver@ cancel 1", "stale_read"}}
		tales := talesOf(s, next, cases)
		for _, tale := range tales {
			told := alterText + ", giver@ put notes@ y => stale_read"
			tale.do(writeText + ", " + fmt.Sprintf(inReserve, told, "") + ", giver@ copy @, giver@ put begun@ x => accepted, " + cases[tale.name].cancel)
		}
		lose()
		for _, tale := range tales {
			want := cases[tale.name].want
			tale.do("giver@ get @/s, @ put plan@ x key=j => " + want + ", giver@ put out@ x key=k => " + want)
		}
	})
}

func TestGiversOfManyReservesShareOneRollCall(t *testing.T) {
	const children = 200
	play(t, inParts(3), func(s *stage) {
		parent := &tale{stage: s, name: "parent", node: 1}
		parent.doEach(children, "kid%d get s%[1]d, kid%[1]d put notes%[1]d x, owner put s%[1]d 1, kid%[1]d get s%[1]d call=1, @ copy kid%[1]d")
		sent := s.measure(func() { parent.do("@ put out x => accepted") })[rpc.RollCall].frames
		if others := len(s.Nodes) - 1; sent > 2*others { // the commit holds one of its own too
			s.t.Errorf("the commit sent %d questions", sent)
		}
		parent.do("kid150 cancel 1, @ put out y => stale_read s150:")
	})
}
