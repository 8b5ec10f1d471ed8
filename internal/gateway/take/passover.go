package take

// Any shard will do for a take, so one whose move is refused stops only itself. Each choice is judged as any
// commit is, and the take passes over one that is refused. Its own refusal names such a shard if no other is left.

import (
	"context"
	"fmt"
	"strings"
	"time"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/base/wait"
	"readgate/internal/core/event"
	"readgate/internal/core/judge"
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
	listed []judge.Subject
}

type refusedMove struct {
	version readgate.Position
	refusal *readgate.Refusal
}

// passOver notes why the chosen shard cannot be moved. If the take is not to choose again, it puts its refusal in the facts.
func (c *Chooser) passOver(ctx context.Context, cause *readgate.Refusal) error {
	f, p, take := c.Facts, &c.passing, c.Intent.Take
	if cause.Code == readgate.OverQuota {
		least := []quota.Change{{Shard: take.From, FolderSize: replica.FolderSize{Shards: -1}}, {Shard: take.To, FolderSize: replica.FolderSize{Shards: 1}}}
		if refusal, err := c.Folders.Space.Check(ctx, f.Rules.Quotas, least, p.began, c.Caller.BeforeWaiting); err != nil {
			return err
		} else if refusal != nil { // not even an empty shard would fit
			f.Untaken = notTaken("there is no room", refusal)
			return nil
		}
	}
	from := f.SubjectOf(0)
	refusal := notTaken(fmt.Sprintf("%q cannot be moved", from.Name), cause)
	if p.count++; p.count > maxPassedOver || time.Since(p.began) > maxPassingOver || !wait.HasLeft(ctx, timing.WorkMargin) {
		f.Untaken, f.UntakenReveals = refusal, []event.Fact{{Subject: from.Subject, Version: from.Head.Version}}
		return nil
	}
	if p.byName == nil || p.rules != f.Rules.Version {
		p.rules, p.byName = f.Rules.Version, map[string]refusedMove{}
	}
	p.byName[from.Name] = refusedMove{from.Head.Version, refusal}
	c.lost = c.lost || p.count >= firstCandidates // so that takes which give up do not all try the same
	return nil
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
func (c *Chooser) wasPassedOver(ctx context.Context, name string) (bool, error) {
	p := &c.passing
	refused, tried := p.byName[name]
	if !tried || p.rules != c.Facts.Rules.Version {
		return false, nil
	}
	s, err := c.lookUp(ctx, name)
	if err != nil || s.Head.Version > refused.version {
		return false, err
	}
	p.listed = append(p.listed, s)
	return true, nil
}
