package edge

// A stream can be read only once, so a library that retries by itself sends only what is left of it. That looks like a shorter
// text, or an empty one, and only the first copy shows the difference. So every upload is an arrival.Sighting from its head until
// its final answer. A body that cannot prove that it is whole is refused if it may be the rest of one that any node has seen.

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/arrival"
	"readgate/internal/server/api"
	"readgate/internal/server/http1"
	"readgate/internal/server/meaning"
)

const (
	// bufferedBytes is the longest body of a stated length that a client is taken to hand to its kernel all at once.
	bufferedBytes = 64 << 10
	// startBytes is how much of a stream's start is compared with its retry's.
	startBytes = 1024
	// shareAfter is how long an upload may take before the other nodes are told, in case this one dies.
	shareAfter = 50 * time.Millisecond
	// A body waits for endWithin to see what becomes of an upload that is still coming, and asks every askAgainAfter.
	endWithin, askAgainAfter = 250 * time.Millisecond, 25 * time.Millisecond
	// backWithin takes the place of endWithin if the upload's node does not answer. One that is just back takes about so long to count again.
	backWithin = 2 * timing.AskTimeout
	// lastChunkWait is how long a stream has to show that what looked like its last chunk was only an empty piece.
	lastChunkWait = 5 * time.Millisecond
	// useUpWithin is how long a refusal waits for a stream that keeps coming.
	useUpWithin = time.Second
)

// An upload is a shard's content that its client may be reading from a stream. The zero value is for any other request.
type upload struct {
	arrival.Sighting // which has no Kind until it is in the table
	tag              arrival.Tag
	sharing          *time.Timer
	unsent           bool // it was told to come again while its client seemed to await a 100
}

// noteHead leaves out the other commits, whose rest does not parse.
func (u *upload) noteHead(x *Exchange) {
	if length := x.Req.Length; (length == http1.Chunked || length > bufferedBytes) && x.Event.Kind == KindCommit &&
		strings.HasPrefix(x.Target.Path, ShardsPath) && (x.Req.Header.IsPut() || x.Req.Header.IsPost()) {
		u.Serial, u.LengthBytes, u.Key = rand.Uint64()|1, uint64(max(0, length)), x.keyHash()
	}
}

func (x *Exchange) uploadTag() arrival.Tag {
	return arrival.Upload.Tag(xxh3.HashString(sessionOf(x)), xxh3.HashString(x.Target.Path))
}

func (x *Exchange) namelessTag(sender uint64) arrival.Tag {
	return arrival.NamelessUpload.Tag(sender, xxh3.HashString(x.Target.Path))
}

// enter puts the upload in the table, under its session once that is known. It comes before the request first waits, or is refused.
func (u *upload) enter(x *Exchange) {
	table := x.server.arrivals
	switch {
	case u.Serial == 0, u.Kind == arrival.Upload:
		return
	case sessionOf(x) != "":
		if nameless := *u; nameless.Kind != 0 {
			nameless.Stage = arrival.Over
			defer table.Sight(time.Now(), nameless.tag, nameless.Sighting, nil)
		}
		u.Kind, u.tag = arrival.Upload, x.uploadTag()
	case u.Kind == 0:
		u.Kind, u.tag = arrival.NamelessUpload, x.namelessTag(x.server.sender(x.head()))
	default:
		return
	}
	table.Sight(time.Now(), u.tag, u.Sighting, x.conn.HungUp)
	tag, kind, serial := u.tag, u.Kind, u.Serial
	u.sharing = time.AfterFunc(shareAfter, func() { table.Share(tag, kind, serial) })
}

// noteBody follows a read. It is given the body's start, and how many bytes have come in all.
func (u *upload) noteBody(x *Exchange, start []byte, cameBytes int) {
	if u.Kind == 0 {
		return
	}
	before := u.Reached
	if u.Reached = uint64(cameBytes); !x.Req.Unread() {
		u.Stage = arrival.Whole
	} else if before >= startBytes {
		return
	}
	u.Start = xxh3.Hash(start[:min(cameBytes, startBytes)])
	if x.server.arrivals.Sight(time.Now(), u.tag, u.Sighting, x.conn.HungUp); before == 0 {
		u.sharing.Reset(shareAfter) // the others may have been told before it had a start
	}
}

// end comes before the request is answered, with a problem or nil.
func (u *upload) end(x *Exchange, p *api.Problem) {
	if u.Serial == 0 {
		return
	}
	u.enter(x)
	u.sharing.Stop()
	if u.Stage == arrival.Stopped || p != nil && maySpend(x, p) || x.conn.HungUp() {
		u.Stage = max(u.Stage, arrival.Stopped)
		x.server.arrivals.SightAndShare(time.Now(), u.tag, u.Sighting)
	} else {
		if u.unsent = p != nil && asksAgain(x, p); u.Stage == arrival.Pending && (u.unsent || u.Reached > 0 || p != nil && p.Code == readgate.TooLarge) {
			x.conn.refusedMidway = true
			x.server.spent.Store(x.conn, new(*u))
		}
		u.Stage = arrival.Over
		x.server.arrivals.Sight(time.Now(), u.tag, u.Sighting, nil)
	}
	*u = upload{}
}

// maySpend reports whether a refusal's retry may lack the start of the stream. A 401 comes at once, so a client that awaits its 100 has sent none of that.
func maySpend(x *Exchange, p *api.Problem) bool {
	return Retryable(p.Status) || asksAgain(x, p) && (!x.Req.AwaitsContinue() || x.Req.Buffered() > 0 || x.conn.HasInput())
}

// spentStreams has, by *conn, each *upload that had a final answer before its end.
type spentStreams = sync.Map

// noteCut comes as a connection ends. A client that has not closed it by then may still be sending a stream that
// was refused as too large. It will meet a reset in place of that answer, and the rest may be small enough.
// One that asked for a 100 may not have waited for it.
func (c *conn) noteCut() {
	if !c.refusedMidway {
		return
	}
	c.refusedMidway = false
	refused, _ := c.server.spent.LoadAndDelete(c)
	if u := refused.(*upload); u.unsent && c.SentAfterRefusal() || !u.unsent && !c.HungUp() {
		u.Serial, u.Stage = rand.Uint64()|1, arrival.Stopped
		c.server.arrivals.SightAndShare(time.Now(), u.tag, u.Sighting)
	}
}

// isRewound reports whether a body is an upload's stream again, from its start. A text that repeats its start could have a rest that begins with it too.
func isRewound(first *arrival.Sighting, body []byte) bool {
	if first.LengthBytes > 0 {
		return first.LengthBytes == uint64(len(body))
	}
	start := body[:min(uint64(len(body)), first.Reached, startBytes)]
	return len(start) > 0 && xxh3.Hash(start) == first.Start && (first.Stage == arrival.Whole || !bytes.Contains(body[1:], start))
}

// mayBeRest reports whether a body may be what an upload has left of its stream.
func mayBeRest(first *arrival.Sighting, body []byte) bool {
	fits := first.LengthBytes == 0 || first.Reached+uint64(len(body)) <= first.LengthBytes
	return len(body) == 0 || first.Stage != arrival.Whole && fits && !isRewound(first, body)
}

// CheckWhole is for content that has no digest. No library retries after its refusal, so the
// next body is the program's own doing, and the same uploads cast no doubt on that,
// unless it is empty: the refused body has used up the stream.
func (x *Exchange) CheckWhole(body []byte) *api.Problem {
	if len(body) == 0 && (x.Req.Length == http1.Chunked || new(meaning.Request{Header: x.Req.Header}).HidesSpentStream()) {
		return meaning.SpentStream()
	}
	x.Caller.MayBeRest = x.change.upload.Serial != 0
	// A short body with a length is seldom from a stream, so it shares its commit's roll call unless this node has news.
	if x.change.upload.Serial == 0 && !x.hasHeardOfUploads() && len(body) > 0 {
		x.change.short = shortBody{x, body, x.uploadTag()}
		x.Caller.Short = &x.change.short
		return nil
	}
	ended := time.Now()
	x.GoAlone()
	x.Arrive()
	if x.change.upload.Serial != 0 { // any other body has waited as long as it should
		x.server.arrivals.AwaitEntered(x.Ctx)
	}
	others, p := x.askForUploads(body, x.uploadTags(nil, true))
	if left := lastChunkWait - time.Since(ended); left > 0 && x.Req.Length == http1.Chunked {
		wait.For(x.Ctx, left)
	}
	if p = cmp.Or(x.checkEnd(), p); p != nil { // more may have come meanwhile
		return p
	}
	key, _ := x.IdempotencyKey()
	return x.checkAgainst(others, body, key, x.Req.Length == http1.Chunked)
}

// A shortBody implements gateway.ShortBody. By the time that it is checked, its request may have lost its head.
type shortBody struct {
	x    *Exchange
	body []byte
	tag  arrival.Tag
}

func (s *shortBody) Tag() arrival.Tag { return s.tag }

func (s *shortBody) Check() error {
	others, p := s.x.askForUploads(s.body, []arrival.Tag{s.tag})
	if p == nil {
		p = s.x.checkAgainst(others, s.body, s.x.change.key, false)
	}
	if p == nil {
		return nil
	}
	return &readgate.Refusal{Code: p.Code, Detail: p.Detail}
}

// checkAgainst refuses a body that may be the rest of some uploads, and ends the doubt of those that it answers.
func (x *Exchange) checkAgainst(others []arrival.Doubt, body []byte, key string, chunked bool) (p *api.Problem) {
	keyHash := xxh3.HashString(key)
	isRest := func(d *arrival.Doubt) bool {
		parallel := d.Sighting.Stage == arrival.Pending && d.Dated && !d.Sighting.HungUp
		return len(body) == 0 || mayBeRest(&d.Sighting, body) && (chunked || !parallel)
	}
	others = slices.DeleteFunc(others, func(d arrival.Doubt) bool {
		return isForOwnKey(&d.Sighting) && d.Sighting.Key != keyHash || !isRest(&d) && !isRewound(&d.Sighting, body)
	})
	isNoRetry := func(d arrival.Doubt) bool { return isRest(&d) || d.Sighting.Key != keyHash }
	used := false
	if slices.ContainsFunc(others, isNoRetry) {
		var err error
		if used, err = x.isKeyUsed(key); err != nil {
			return api.ProblemOf(err) // the doubts stay, since a proxy may send the same rest again
		}
	}
	for _, d := range others {
		first := d.Sighting
		switch {
		case used && isNoRetry(d): // it is not refused, so the rest may be yet to come
			continue
		case len(body) == 0:
			return meaning.SpentStream()
		case isRest(&d):
			first.Stage, p = arrival.Whole, meaning.RestOfStream()
		default:
			first.Stage = arrival.Over
		}
		if first.Key != keyHash && first.Key != xxh3.HashString("") {
			x.server.arrivals.SightAndShare(time.Now(), d.Tag, forOwnKey(d.Sighting))
		}
		x.server.arrivals.SightAndShare(time.Now(), d.Tag, first)
	}
	return p
}

// forOwnKey returns what is left of a keyed upload's doubt, once a request without that key has been taken for its retry. It may have been
// one, from a program that makes a key for each attempt, but the real one may be yet to come. Only such a sighting has an even serial.
func forOwnKey(first arrival.Sighting) arrival.Sighting {
	first.Serial, first.Stage = first.Serial&^1, max(first.Stage, arrival.Stopped)
	return first
}

func isForOwnKey(s *arrival.Sighting) bool { return s.Serial&1 == 0 }

// isKeyUsed reports whether the request can write nothing, and may be owed its first outcome.
func (x *Exchange) isKeyUsed(key string) (bool, error) {
	if key == "" {
		return false, nil
	}
	return x.server.cfg.Gateway.IsKeyUsed(x.Ctx, x.Caller.Session, key)
}

func (x *Exchange) keyHash() uint64 {
	key, _ := x.IdempotencyKey()
	return xxh3.HashString(key)
}

// uploadTags appends those under which an earlier copy of the request may have been entered.
func (x *Exchange) uploadTags(tags []arrival.Tag, nameless bool) []arrival.Tag {
	if nameless {
		for _, sender := range x.server.senders(x.head()) {
			tags = append(tags, x.namelessTag(sender))
		}
	}
	return append(tags, x.uploadTag())
}

func (x *Exchange) withoutOwnUpload(uploads []arrival.Doubt) []arrival.Doubt {
	return slices.DeleteFunc(uploads, func(d arrival.Doubt) bool { return d.Sighting.Serial|1 == x.change.upload.Serial })
}

// hasHeardOfUploads reports whether this node has word of another upload of the request's session and shard.
func (x *Exchange) hasHeardOfUploads() bool {
	table, now := x.server.arrivals, x.conn.Began()
	if read := table.Stalled(); read != nil {
		x.GoAlone()
		x.Arrive()
		select {
		case <-read:
		case <-time.After(endWithin):
		}
	}
	var room [3]arrival.Tag
	nameless := table.MayHaveSighted(now, arrival.NamelessUpload)
	return (nameless || table.MayHaveSighted(now, arrival.Upload)) &&
		len(x.withoutOwnUpload(arrival.Latest(table.Heard(now, x.uploadTags(room[:0], nameless))))) > 0
}

// askForUploads returns the other uploads of the request's session and shard that have had no final answer, at any node.
func (x *Exchange) askForUploads(body []byte, tags []arrival.Tag) ([]arrival.Doubt, *api.Problem) {
	began := time.Now()
	isOpen := func(d arrival.Doubt) bool {
		waited := time.Since(began)
		return d.Sighting.Stage == arrival.Pending && (waited < endWithin || !d.Dated && waited < backWithin) && mayBeRest(&d.Sighting, body)
	}
	for ; ; wait.For(x.Ctx, askAgainAfter) {
		others, err := x.server.cfg.Gateway.Sightings(x.Ctx, tags...)
		if err != nil {
			return nil, api.ProblemOf(err)
		}
		if others = x.withoutOwnUpload(others); !slices.ContainsFunc(others, isOpen) {
			return others, nil
		}
	}
}

// useUpStream comes before a chunked upload is told to come again. A client that is answered early stops in the middle of
// its stream, so the rest is read and dropped. A retry that is not rewound is then empty, and any other is not doubted.
// Whoever has no valid token is read only as far as the start, by which a rewound stream is known.
func (x *Exchange) useUpStream(p *api.Problem) {
	u := &x.change.upload
	if u.Serial == 0 || !x.Req.Unread() || x.Req.AwaitsContinue() {
		return
	}
	x.BeforeLongWork()
	came, enough := len(x.body.bytes()), readgate.MaxShardBytes+1
	if p.Code == api.Unauthorized {
		enough = startBytes
	}
	start, piece := bytes.Clone(x.body.bytes()[:min(came, startBytes)]), make([]byte, 4<<10)
	for began := time.Now(); came < enough && time.Since(began) < useUpWithin; {
		n, err := x.Req.Read(piece)
		start, came = append(start, piece[:min(n, startBytes-len(start))]...), came+n
		if u.noteBody(x, start, came); err != nil {
			break
		}
	}
}
