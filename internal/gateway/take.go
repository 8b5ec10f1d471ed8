package gateway

// A take is a commit whose writes the gateway chooses: the delete of one shard, and its creation under a new name.
// The sequencer checks those two like any others, so of the takes that choose one shard only one is placed, and the
// rest choose again. Any shard will do, so only the verdict that there is none rests on the whole folder.
//
// The commit itself shows nothing. Its answer is an ordinary fetch that follows it, and so is a replay's.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/content"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// A take first tries the folder's first names in order. Once it has lost a race, it draws from many.
const (
	firstCandidates = 16
	laterCandidates = 512
)

// taking is how far a take has come in its search.
type taking struct {
	// candidates are the names still to try, of a page that was listed at a position.
	candidates []string
	listed     readgate.Position
	// next is the name that the next page follows, or empty if there is none.
	next string
	// lost is set once a candidate has gone to another commit. blocked is the new name of a candidate
	// of this listing, if that name was not free.
	lost    bool
	blocked string
	// answered is the position of the sequencer's last answer.
	answered readgate.Position
	turn     *taker // while its queue may be waiting for it; see takequeue.go
	passing  passing
	// refused is the judgement, unless a read is stale, of a take that has found shards and can move none.
	refused *judgement
}

var errTakeInScopeCommit = &readgate.Refusal{
	Code:   readgate.BadRequest,
	Detail: `Nothing was taken, because a take needs the read scope "session": read the shard, then delete it and write it under its new name in one commit.`,
}

// choose gives a take its writes, unless it has them. If there is nothing to take it has none, and rests on its folder.
// It returns a judgement only to refuse.
func (c *commit) choose(ctx context.Context) (*judgement, error) {
	if c.scope() != readgate.ScopeSession {
		return &judgement{refusal: errTakeInScopeCommit}, nil
	} else if len(c.targets) > 0 {
		return nil, nil
	}
	c.beforeWaiting()
	k := c.taking
	if k.passing.count == 0 {
		k.passing.began = time.Now()
	}
	name, err := c.search(ctx)
	if err != nil {
		return nil, err
	}
	if c.setWrites(nil); name != "" {
		c.setWrites([]readgate.Write{{Shard: name, Kind: readgate.Delete}, {Shard: c.newName(name), From: name}})
	}
	if err := c.gatherAsOf(ctx, k.listed); name != "" || err != nil {
		return nil, err
	}
	c.subjects = append(c.subjects, k.passing.listed...)
	if c.restOn(c.Take.From); k.blocked != "" {
		c.restOn(c.Take.To)
	}
	if k.refused = nil; k.passing.listed != nil {
		k.refused = c.refusePassedOver()
	} else if k.blocked != "" {
		k.refused, err = c.refuseBlocked(ctx)
	}
	return nil, err // see rejectForFact
}

// refuseBlocked refuses a take whose new names are all in use. That tells as much of its folder as nothing_to_take does, and names one shard.
func (c *commit) refuseBlocked(ctx context.Context) (*judgement, error) {
	blocked := readgate.Subject{Name: c.taking.blocked}
	j := &judgement{reveals: []event.Fact{{Subject: folder(c.Take.From), Version: c.taking.listed}}}
	j.refusal = &readgate.Refusal{Code: readgate.NameInUse, Detail: fmt.Sprintf(
		`Nothing was taken, because each new name, such as %q, exists already or is too long: finish and delete that shard, or give another folder as "to".`, blocked.Name)}
	if !readgate.ValidShard(blocked.Name) {
		return j, nil
	}
	head, err := c.Partitions.Head(ctx, blocked, stranger, c.taking.listed)
	if err != nil {
		return nil, err
	}
	c.subjects = append(c.subjects, subject{Read: readgate.Read{Subject: blocked}, id: blocked.ID(), head: *head, known: true})
	j.reveals = append(j.reveals, existence(blocked.Name, head.Version))
	return j, nil
}

func (c *commit) newName(name string) string { return c.Take.To + name[len(c.Take.From):] }

// restOn has the sequencer check that nobody has changed a folder's names since the take listed them.
func (c *commit) restOn(prefix string) {
	s := folder(prefix)
	//sim:plant unchecked-emptiness skip
	c.subjects = append(c.subjects, subject{Read: readgate.Read{Subject: s}, id: s.ID(), head: replica.Head{AsOf: c.taking.listed}, known: true})
}

// search returns a shard that can be taken, or "" if a whole listing that it has just made has none.
func (c *commit) search(ctx context.Context) (string, error) {
	k := c.taking
	for fresh := false; ; {
		for len(k.candidates) > 0 {
			if err := ctx.Err(); err != nil { // a local replica would answer all the same
				return "", err
			}
			name := k.candidates[0]
			k.candidates = k.candidates[1:]
			if passed, err := c.wasPassedOver(ctx, name); err != nil {
				return "", err
			} else if passed {
				continue
			}
			if free, err := c.isFree(ctx, c.newName(name)); free || err != nil {
				return name, err
			}
			k.blocked = c.newName(name)
		}
		if fresh && k.next == "" {
			k.endTry()
			return "", nil
		} else if !fresh {
			again := k.listed != 0
			k.listed, k.next, k.blocked, k.passing.listed = max(k.answered, c.Directory.Stamp().Position), "", "", nil
			if shared, err := c.shareListing(ctx, again); err != nil {
				return "", err
			} else if fresh = shared; fresh {
				continue
			}
		}
		err := c.listCandidates(ctx)
		if fresh = err == nil; errors.Is(err, replica.ErrGone) {
			err = pause(ctx)
		}
		if err != nil {
			return "", err
		}
	}
}

func (c *commit) listCandidates(ctx context.Context) error {
	c.bill.search = listingWork
	if err := c.pay(ctx); err != nil {
		return err
	}
	k, limit := c.taking, firstCandidates
	if k.lost || k.next != "" {
		limit = laterCandidates
	}
	names, more, err := c.Partitions.Names(ctx, c.Take.From, k.next, limit, k.listed)
	k.setCandidates(names, more)
	return err
}

func (k *taking) setCandidates(names []string, more bool) {
	if k.candidates, k.next = slices.Clone(names), ""; more {
		k.next = names[len(names)-1]
	}
	if k.lost {
		rand.Shuffle(len(names), func(i, j int) { k.candidates[i], k.candidates[j] = k.candidates[j], k.candidates[i] })
	}
}

// isFree reports whether a shard could be created under a name.
func (c *commit) isFree(ctx context.Context, name string) (bool, error) {
	if !readgate.ValidShard(name) {
		return false, nil
	}
	head, err := c.Partitions.Head(ctx, readgate.Subject{Name: name}, stranger, c.taking.listed)
	if err != nil || head.Version == 0 {
		return err == nil, err
	}
	doc, err := c.cache.Version(ctx, readgate.ShardID(name), head.Version, content.NoContent)
	if doc.Release(); errors.Is(err, replica.ErrGone) {
		return true, nil // confirmChoice looks again
	}
	return err == nil && !doc.Exists, err
}

// confirmChoice fails with errOvertaken if the take's shard has gone, or its new name is in use. The bases must have been described.
func (c *commit) confirmChoice() error {
	k, from, to := c.taking, c.targets[0], c.targets[1]
	//sim:plant taken-twice false 1
	if !from.base.Exists || to.base.Exists {
		//sim:probe take chose again
		if !k.lost {
			k.lost, k.candidates = true, nil
		}
		k.answered = max(k.answered, from.base.Version, to.base.Version)
		c.releaseTargets()
		c.setWrites(nil)
		return errOvertaken
	}
	return nil
}

// yieldToSibling has a take choose again if its session's parallel take has made the same choice.
// A read of that shard would otherwise reject it, since rule 12 excuses no commit that deletes the shard too.
func (c *commit) yieldToSibling(ctx context.Context) error {
	if c.Take == nil || !slices.ContainsFunc(c.targets, func(t *target) bool { return t.subject.head.Own }) {
		return nil
	}
	if err := c.describeBases(ctx); err != nil {
		return err
	}
	return c.confirmChoice()
}

// FetchTaken makes the read that answers an accepted take. If the shard or line has changed since, the document
// does not exist and there is no receipt: the session has then read the take's version, like a HEAD.
func (g *Gateway) FetchTaken(ctx context.Context, begun Committing, outcome *readgate.Outcome) (readgate.ShownDocument, Receipt, error) {
	c := begun.commit
	taken := cmp.Or(c.line, &event.Fact{Subject: readgate.Subject{Name: outcome.Taken}})
	request := ReadRequest{Session: c.Session, Named: c.Named, Shard: taken.Subject.Name, Question: taken.Subject.Question, Call: c.Call, Senders: c.Source.Senders(), Arrived: c.Arrived}
	doc, receipt, err := g.Read(ctx, request)
	if err == nil && c.mayBeEarlierAgents(ctx, &receipt, outcome.Position) {
		g.retract(receipt, event.KindWithdrawn)
		request.Head = true
		doc, receipt, err = g.Read(ctx, request)
	}
	if err != nil {
		return readgate.ShownDocument{}, Receipt{}, errUnavailable // any other refusal would say that nothing was done
	}
	if receipt.again.Version == outcome.Position || part.Holds(taken.Answer, receipt.read.Answer) {
		return doc, receipt, nil
	}
	g.retract(receipt, event.KindWithdrawn)
	return readgate.ShownDocument{}, Receipt{}, c.tell(ctx, event.Read{Fact: taken, Outcome: outcome.Position})
}

// mayBeEarlierAgents reports whether the session may have had a reset between the take's arrival and the record of its answer.
// That answer then goes to an agent whose memory is gone, and must let the next one write nothing (rule 7).
func (c *commit) mayBeEarlierAgents(ctx context.Context, answer *Receipt, decided readgate.Position) bool {
	arrived := c.judgedFrom()
	if c.hasOutcome() { // a replay is not judged, and so has no span
		arrived = max(c.span.From(), c.Sequencer.ReachedBy(c.firstByte(&c.span)))
	}
	if answer.decided == decided { // any reset came before the take was decided, and so is in its view
		return arrived < c.view.Reset
	}
	view, err := c.Partitions.View(ctx, replica.ViewRequest{Session: c.session, AtLeast: answer.again.First})
	return err != nil || arrived < view.Reset
}
