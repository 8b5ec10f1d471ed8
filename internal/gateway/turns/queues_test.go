package turns

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"readgate/internal/net/wire"
)

// A script drives queues by hand. Its timeout is that of a patient cluster, in
// which no turn is shared.
type script struct {
	*testing.T
	*Queues
	now     time.Time
	timeout time.Duration
	hot     []string
}

func newScript(t *testing.T) *script {
	return &script{T: t, Queues: NewQueues(), now: time.Unix(1e9, 0), timeout: time.Minute}
}

// A reply is what has become of one request.
type reply struct {
	Answer
	times int
}

func (s *script) send(step Step, session string, writes, reads []string) *reply {
	r := new(reply)
	s.Handle(s.now, Request{Step: step, Session: session, Writes: writes, Reads: reads, Timeout: s.timeout}, func(a Answer) { r.Answer, r.times = a, r.times+1 })
	return r
}

func (s *script) read(session, shard string) *reply {
	return s.send(Reading, session, nil, []string{shard})
}

func (s *script) commit(session string, shards ...string) *reply {
	return s.send(Committing, session, shards, nil)
}

func (s *script) lose(session string, shards ...string) *reply {
	return s.send(Lost, session, shards, nil)
}

func (s *script) win(session string, shards ...string) { s.send(Won, session, shards, nil) }

func (s *script) pass(d time.Duration) {
	for end := s.now.Add(d); s.now.Before(end); {
		s.now = s.now.Add(reviewEvery)
		s.hot = s.Review(s.now)
	}
}

const think = 100 * time.Millisecond

// crowd has n sessions, prefix0 and up, lose twice on some shards.
func (s *script) crowd(prefix string, n int, shards ...string) {
	for range 2 {
		for i := range n {
			s.lose(fmt.Sprint(prefix, i), shards...)
		}
		s.pass(think)
	}
}

// starve has a session lose on reads of "news" until it deserves a turn.
func (s *script) starve(session string, think time.Duration) {
	for range starvingLosses {
		s.pass(think)
		s.send(Lost, session, []string{session + "'s notes"}, []string{"news"})
	}
}

// want checks which of some requests have been answered: "+-" is the first only.
func (s *script) want(pattern string, replies ...*reply) {
	s.Helper()
	var got strings.Builder
	for _, r := range replies {
		got.WriteByte("-+!"[min(r.times, 2)])
	}
	if got.String() != pattern {
		s.Fatalf("answered: got %s, want %s", &got, pattern)
	}
}

func TestTurnsGoToTheOldestWhoIsThere(t *testing.T) {
	s := newScript(t)
	s.crowd("w", crowdOn, "plan")
	holder, third, first := s.read("w9", "plan"), s.read("w3", "plan"), s.read("w1", "plan")
	s.want("+--", holder, first, third)
	s.want("+++", s.read("watcher", "plan"), s.read("w2", "another shard"), s.commit("w9", "plan"))
	s.win("w9", "plan")
	s.want("+-", first, third)
	s.win("w1", "plan")
	s.want("+", third)
}

func TestFewWritersAndPassersByAreLeftToRace(t *testing.T) {
	s := newScript(t)
	s.crowd("w", 3, "plan")
	for i := range 100 {
		s.lose(fmt.Sprint("passer-by", i), "plan")
	}
	s.pass(think)
	s.want("+++", s.read("w0", "plan"), s.read("w1", "plan"), s.commit("w2", "plan"))
	if s.hot != nil {
		t.Errorf("hot shards: %v", s.hot)
	}
}

func TestPassersByLeaveRoomForACrowd(t *testing.T) {
	s := newScript(t)
	for i := range 2 * maxWaiters {
		if s.lose(fmt.Sprint("passer-by", i), fmt.Sprint("note", i)); i%1000 == 0 {
			s.now = s.now.Add(time.Second)
			s.Review(s.now)
		}
	}
	if s.crowd("w", crowdOn, "plan"); !slices.Equal(s.hot, []string{"plan"}) {
		t.Errorf("hot shards: %v", s.hot)
	}
}

func TestAmongThousandsOfHotShardsEachHoldEndsInTime(t *testing.T) {
	const shards = 3000
	s := newScript(t)
	for range 2 {
		for i := range shards * crowdOn {
			s.lose(fmt.Sprint("w", i), fmt.Sprint("plan", i%shards))
		}
	}
	if s.pass(think); len(s.hot) != shards {
		t.Fatalf("%d hot shards", len(s.hot))
	}
	s.timeout = reviewEvery
	for i := range 20 { // so at every moment between one census and the next
		holder, next := s.read(fmt.Sprint("w", i), fmt.Sprint("plan", i)), s.read(fmt.Sprint("w", shards+i), fmt.Sprint("plan", i))
		s.want("+-", holder, next)
		s.pass(s.timeout)
		s.want("+", next)
	}
}

func TestAStarvingWriterGetsATurnAmongFew(t *testing.T) {
	s := newScript(t)
	for range starvingLosses {
		s.pass(10 * time.Second)
		s.lose("slow", "plan")
	}
	s.read("slow", "plan")
	s.timeout = 3 * time.Second
	quick := s.commit("quick", "plan")
	s.pass(s.timeout)
	if !slices.Equal(quick.Reserved, []string{"plan"}) {
		t.Errorf("got %+v, want the shard reserved", quick)
	}
}

func TestAWalkAwayCostsOneLease(t *testing.T) {
	s := newScript(t)
	s.crowd("w", crowdOn, "plan")
	s.read("w0", "plan")
	next, outsider := s.read("w1", "plan"), s.commit("outsider", "plan")
	s.pass(2 * think)
	s.want("--", next, outsider)
	s.pass(leaseSlack)
	s.want("+++", next, outsider, s.read("w0", "plan")) // it only watches now
	if !outsider.Clear() {
		t.Errorf("the commit that waited got %+v", outsider)
	}
}

func TestAWriterWhoOverranKeepsItsPlaceAndGetsLonger(t *testing.T) {
	s := newScript(t)
	s.crowd("w", crowdOn, "plan")
	s.read("w0", "plan")
	s.pass(time.Second)
	s.read("w5", "plan")
	younger := s.read("w1", "plan")
	s.lose("w0", "plan")
	again := s.read("w0", "plan")
	s.win("w5", "plan")
	s.pass(time.Second)
	s.want("+-", again, younger)
}

// The first may have been spent waiting for a node that had fallen silent.
func TestOnlyASecondLongAttemptEarnsALongTurn(t *testing.T) {
	for attempts, want := range map[int]string{1: "+", 2: "-"} {
		s := newScript(t)
		s.timeout = 0 // so that its rejections are not held
		s.lose("stuck", "plan", "quiet shard")
		for range attempts {
			s.pass(8 * time.Second)
			s.lose("stuck", "plan", "quiet shard")
		}
		s.timeout = time.Minute
		s.crowd("w", crowdOn, "plan")
		s.want("+", s.read("stuck", "plan"))
		next := s.read("w0", "plan")
		s.pass(2 * time.Second)
		s.want(want, next)
	}
}

func TestAWriterWhoWastesItsTurnsGoesToTheBack(t *testing.T) {
	s := newScript(t)
	s.crowd("w", crowdOn, "plan")
	for range maxWasted {
		s.want("+", s.read("w0", "plan"))
		s.lose("w0", "plan")
	}
	s.read("w5", "plan")
	wasteful, younger := s.read("w0", "plan"), s.read("w9", "plan")
	s.win("w5", "plan")
	s.want("-+", wasteful, younger)
}

func TestShardsAreKeptForTheOldestWriterOfSeveral(t *testing.T) {
	s := newScript(t)
	s.lose("both", "a", "b")
	s.crowd("a", crowdOn, "a")
	s.crowd("b", crowdOn, "b")
	s.want("++", s.read("a0", "a"), s.read("b0", "b"))
	both, a1 := s.read("both", "b"), s.read("a1", "a")
	s.win("a0", "a")
	s.want("--", both, a1)
	s.win("b0", "b")
	s.want("+-+", both, a1, s.read("both", "a"))
}

func TestARejectionIsHeldUntilTheReadCanCoverTheRest(t *testing.T) {
	s := newScript(t)
	s.crowd("w", 400, "plan")
	for i := range 400 {
		s.read(fmt.Sprint("w", i), "plan")
	}
	last := s.lose("last", "plan") // 40 s from its turn
	for i := range 250 {
		s.win(fmt.Sprint("w", i), "plan")
	}
	s.want("-", last)
	s.win("w250", "plan")
	s.want("+", last)
}

// readAll has the sessions from w<first> up to w<end> read the plan.
func (s *script) readAll(first, end int) (reads []*reply) {
	for i := first; i < end; i++ {
		reads = append(reads, s.read(fmt.Sprint("w", i), "plan"))
	}
	return reads
}

func TestAHeatReservesNothingAndEndsWithItsFirstAccept(t *testing.T) {
	s := newScript(t)
	s.timeout = 3 * time.Second
	s.crowd("w", 20, "plan")
	reads := s.readAll(0, 2+maxLanes)
	s.want("+--------", reads...)
	s.win("w0", "plan")
	s.want("++++++++-", reads...)
	s.want("++", s.commit("w3", "plan"), s.commit("outsider", "plan"))
	s.win("outsider", "plan")
	s.want("+++++++++", reads...)
}

func TestALongQueuesHeatTakesTheOldestAndThoseWhoCannotWait(t *testing.T) {
	s := newScript(t)
	s.timeout = 3 * time.Second
	s.crowd("w", 300, "plan")
	s.read("w0", "plan")
	oldest, young := s.readAll(1, 3), s.readAll(100, 102)
	s.timeout = think / 2
	due := s.readAll(200, 202)
	s.want("------", slices.Concat(oldest, young, due)...)
	s.win("w0", "plan")
	s.want("+---++", slices.Concat(oldest, young, due)...)
}

func TestAnOverdueWriterIsAwaitedAndGoesAlone(t *testing.T) {
	s := newScript(t)
	s.timeout = 3 * time.Second
	s.crowd("w", crowdOn, "plan")
	for range 2 * crowdOn {
		s.win("outsider", "plan")
	}
	s.pass(reviewEvery)
	younger := s.read("w1", "plan")
	s.want("-", younger)
	oldest := s.read("w0", "plan")
	s.want("+--", oldest, younger, s.commit("outsider", "plan"))
}

func TestAGuardDelaysWritersBrieflyAndSeldom(t *testing.T) {
	s := newScript(t)
	s.starve("reader", time.Second)
	s.want("+", s.read("reader", "news"))
	writer := s.commit("writer", "news")
	s.pass(time.Second)
	s.want("-", writer)
	s.win("reader")
	s.want("+", writer)

	s.starve("reader", time.Second)
	s.want("++", s.read("reader", "news"), s.commit("writer", "news")) // the shard rests
	s.starve("reader", 3*time.Second/2)
	s.read("reader", "news")
	s.timeout = think
	writer = s.commit("writer", "news")
	s.pass(think)
	if !writer.Guarded || writer.Reserved != nil {
		t.Errorf("got %+v, want a guard and no ground for a rejection", writer)
	}
}

func TestDescribe(t *testing.T) {
	s := newScript(t)
	s.crowd("w", 2*maxShown, "plan")
	s.read("w0", "plan")
	s.read("w1", "plan")
	hot := s.Describe(s.now, s.hot)
	front := []Waiter{{"w0", "turn", 2, 200}, {"w1", "held", 2, 200}, {"w2", "away", 2, 200}}
	if len(hot) != 1 || hot[0].Waiting != 2*maxShown || len(hot[0].Queue) != maxShown || !slices.Equal(hot[0].Queue[:3], front) {
		t.Errorf("got %+v", hot)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(wire.Marshal(&Request{Step: Lost, Session: "session", Writes: []string{"a"}, Reads: []string{"b"}, Timeout: time.Second}))
	f.Add(wire.Marshal(&Answer{Reserved: []string{"a"}}))
	f.Add(wire.Marshal(&snapshot{{Shard: "a", Queue: []Waiter{{Session: "b"}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, m := range []wire.Message{new(Request), new(Answer), new(names), new(tags), new(snapshot)} {
			if wire.Unmarshal(data, m) != nil {
				continue
			}
			if encoded := wire.Marshal(m); wire.Unmarshal(encoded, m) != nil || !slices.Equal(wire.Marshal(m), encoded) {
				t.Errorf("%T does not survive a round trip", m)
			}
		}
	})
}
