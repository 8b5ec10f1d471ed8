package gateway

import (
	"context"
	"math"

	"readgate"
	"readgate/internal/base/timing"
	"readgate/internal/core/session"
	"readgate/internal/gateway/content"
	"readgate/internal/replica"
)

// weigh decides whether a read that has been placed needs proof of its delivery (rule 4). A fetch does if
// it would replace a read of another version, if its session has had a take-back, or if no replica can tell
// in time. differs reports whether the read shows something other than the oldest read that it may replace.
func (r *Reading) weigh(differs func(session.Stake) bool) {
	if r.alone = !r.result.Replaceable; r.alone {
		return
	}
	r.reached = max(r.reached, r.g.Sequencer.ReachedBy(r.arrived)) // for beginWrite
	provable := r.replaces && !r.proxied
	stake, known := r.stake(provable)
	r.alone = stake.Alone
	// A call keeps what it replaces, with its grounds. Any other fetch must be sure of its delivery before it ends those.
	r.renews = r.replaces && (!known || stake.Replaces && (stake.Shields && r.call.ID == 0 || differs(stake)))
	//sim:plant kb9-lost-answer false
	r.needsProof = provable && (r.renews || stake.TakenBack)
}

// needsStake reports whether the read has been placed, and weigh will have to know what it would replace.
func (r *Reading) needsStake() bool {
	return r.placed() && r.result.Replaceable && r.replaces && !r.proxied
}

// stake returns what the read would replace. It asks other nodes only if that is needed and this node cannot tell.
func (r *Reading) stake(needed bool) (stake session.Stake, known bool) {
	if r.inquiry.Pending() {
		r.goAlone()
		r.inquiry.Await()
	}
	r.inquiry = content.Inquiry{}
	request := replica.StakeRequest{Session: r.session, Subject: r.read.Subject, RequestID: r.read.RequestID, At: r.again.First, Decided: r.decided}
	if stake, known = r.g.sessions.Stake(&request); !known {
		stake, known = r.g.atHand.Stake(&request)
	}
	if known || !needed {
		return stake, known
	}
	r.goAlone()
	// The request's own context must have no child with a timer; see admission.Pass.In.
	ctx, cancel := context.WithTimeout(r.g.Sequencer.Running(), timing.StakeWait)
	defer cancel()
	answer, err := r.g.Partitions.Stake(ctx, request)
	if err != nil {
		return session.Stake{}, false
	}
	if answer.Untried {
		r.g.sessions.NoteUntried(r.session, r.decided)
	}
	return *answer, true
}

// folderChanged reports whether the oldest listing that this one may replace is stale.
// A listing's version is when it was read, so only its folder can tell.
func (r *Reading) folderChanged(ctx context.Context, sessionName string, stake session.Stake) bool {
	return r.folderVersion(ctx, sessionName, stake) > stake.Oldest
}

// folderVersion returns the position of the last change that counts against the oldest listing. In doubt that is later than any.
func (r *Reading) folderVersion(ctx context.Context, sessionName string, stake session.Stake) readgate.Position {
	asker := askerOf(sessionName, stake.Inherited, readgate.Read{Subject: r.read.Subject, Version: stake.Oldest}, r.again.First)
	head, err := r.g.Partitions.Head(ctx, r.read.Subject, asker, r.again.First)
	if err != nil {
		return math.MaxInt64
	}
	return head.Version
}
