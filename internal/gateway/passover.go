package gateway

// Any shard will do for a take, so one whose move is refused stops only itself. The take judges each choice by the checks
// of any commit, passes over one that they refuse, and chooses again. Its own refusal names such a shard if no other is left.

import (
	"context"
	"fmt"
	"strings"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/gateway/quota"
	"readgate/internal/replica"
)

// A take gives up once it has passed over so many shards, or for so long.
const (
	maxPassedOver  = 1000
	maxPassingOver = time.Second
)

// passing is what a take remembers of the shards that it has passed over.
type passing struct {
	rules  uint64 // the version that refused them
	byName map[string]refusedMove
	began  time.Time
	count  int
	// listed are those of them that the take's present listing has.
	listed []subject
}

type refusedMove struct {
	version readgate.Position
	refusal *readgate.Refusal
}

// passOver answers the refusal of a take's writes. It fails with errOvertaken if the take is to choose again.
func (c *commit) passOver(ctx context.Context, j *judgement) (*judgement, error) {
	if j.unfit = false; j.refusal.Code == readgate.OverQuota {
		least := []quota.Change{{Shard: c.Take.From, FolderSize: replica.FolderSize{Shards: -1}}, {Shard: c.Take.To, FolderSize: replica.FolderSize{Shards: 1}}}
		if refusal, err := c.checkQuotas(ctx, least); err != nil {
			return nil, err
		} else if refusal != nil { // not even an empty shard would fit
			return &judgement{refusal: notTaken("there is no room", refusal)}, nil
		}
	}
	p, from := &c.taking.passing, c.targets[0]
	refusal := notTaken(fmt.Sprintf("%q cannot be moved", from.Shard), j.refusal)
	if p.count++; p.count > maxPassedOver || time.Since(p.began) > maxPassingOver || !wait.HasLeft(ctx, timing.WorkMargin) {
		return &judgement{refusal: refusal, reveals: c.appendNews(nil, from)}, nil
	}
	if p.byName == nil || p.rules != c.judgedBy.Version {
		p.rules, p.byName = c.judgedBy.Version, map[string]refusedMove{}
	}
	p.byName[from.Shard] = refusedMove{from.subject.head.Version, refusal}
	c.taking.lost = c.taking.lost || p.count >= firstCandidates // so that takes which give up do not all try the same
	c.releaseTargets()
	c.setWrites(nil)
	return nil, errOvertaken
}

// notTaken returns a take's refusal. It keeps the cause of a write's refusal, whose advice is for an agent that chose the content.
func notTaken(why string, of *readgate.Refusal) *readgate.Refusal {
	cause := strings.TrimPrefix(of.Detail, "Nothing was written, because ")
	if advice := strings.LastIndex(cause, ": "); advice > 0 {
		cause = cause[:advice]
	}
	remedy := "correct, shorten or delete that shard"
	if of.Code == readgate.OverQuota { // the shard may be sound, and the folder just full
		remedy = "finish the work that is in that folder"
	}
	return &readgate.Refusal{Code: of.Code, Detail: fmt.Sprintf(
		"Nothing was taken, because %s [%s]: %s, or stop and tell your operator.", why, cause, remedy)}
}

// wasPassedOver reports whether a candidate has been refused, and is unchanged.
func (c *commit) wasPassedOver(ctx context.Context, name string) (bool, error) {
	p, shard := &c.taking.passing, readgate.Subject{Name: name}
	refused, tried := p.byName[name]
	if !tried || p.rules != c.judgedBy.Version {
		return false, nil
	}
	head, err := c.Partitions.Head(ctx, shard, stranger, c.taking.listed)
	if err != nil || head.Version > refused.version {
		return false, err
	}
	p.listed = append(p.listed, subject{Read: readgate.Read{Subject: shard}, id: shard.ID(), head: *head, known: true})
	return true, nil
}

// refusePassedOver refuses a take that has found only shards which it cannot move. Like refuseBlocked it tells of the folder, and of one shard.
func (c *commit) refusePassedOver() *judgement {
	k := c.taking
	first := &k.passing.listed[0]
	return &judgement{refusal: k.passing.byName[first.Name].refusal, reveals: []event.Fact{
		{Subject: folder(c.Take.From), Version: k.listed}, {Subject: first.Subject, Version: first.head.Version},
	}}
}
