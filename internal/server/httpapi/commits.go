package httpapi

import (
	"net/http"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
	"readgate/internal/server/meaning"
)

// A change is a commit, from its request until its outcome.
type change struct {
	key         string
	writes      []readgate.Write
	write       [1]readgate.Write // room for the writes of a PUT or DELETE
	take        *api.JSONTake     // in place of the writes
	committing  gateway.Committing
	mayBeRepeat bool // see warnOfRepeat
	upload      upload
}

// commitOne serves a PUT, POST, PATCH or DELETE of a shard.
func (x *exchange) commitOne() *api.Problem {
	p := x.caller.HasSession()
	if p != nil {
		return p
	}
	w := &x.change.write[0]
	if w.Shard, p = x.shardAfter(shardsPath); p != nil {
		return p
	}
	request := meaning.Request{Header: x.req.Header, OneShard: true, Mounted: x.target.mounted, PostReplaces: x.target.postReplaces}
	if p := x.checkHead(&request); p != nil {
		return p
	}
	w.Condition = x.condition()
	switch {
	case x.req.Header.IsDelete():
		w.Kind, p = readgate.Delete, x.readDelete(&request)
	case request.IsPatch():
		p = x.readPatch(&request, w)
	default:
		p = x.readContent(&request, w)
	}
	if p != nil {
		return p
	}
	return x.commit(x.change.write[:], "")
}

// checkHead refuses a commit whose headers or query ask for something else.
func (x *exchange) checkHead(request *meaning.Request) *api.Problem {
	if request.Query = x.target.query; request.Query != "" {
		request.SessionParameter = x.server.namingSoFar().Query
	}
	return request.CheckHead()
}

func (x *exchange) readDelete(request *meaning.Request) *api.Problem {
	if !request.Mounted {
		return nil
	}
	body, p := x.readChecked(request, readgate.MaxShardBytes)
	if p != nil {
		return p
	}
	return meaning.CheckDelete(body)
}

func (x *exchange) readPatch(request *meaning.Request, w *readgate.Write) *api.Problem {
	body, p := x.readChecked(request, readgate.MaxShardBytes)
	if p == nil {
		w.Content = api.WithoutBOM(body)
		w.Kind, w.Doubts, p = request.PatchKind(w.Content)
	}
	return p
}

// readContent makes the body the content of a write.
func (x *exchange) readContent(request *meaning.Request, w *readgate.Write) (p *api.Problem) {
	w.ContentType = string(x.req.Header.ContentType())
	if w.Content, p = x.readChecked(request, readgate.MaxShardBytes); p != nil {
		return p
	}
	if !request.HasDigests() && !request.IsCompressed() {
		if p = x.checkWhole(w.Content); p != nil {
			return p
		}
	}
	w.Doubts, p = request.CheckContent(w.Content)
	return p
}

// readJSON returns the body of a commit, which is JSON whatever its Content-Type says.
func (x *exchange) readJSON(limit int) ([]byte, *api.Problem) {
	if p := x.caller.HasSession(); p != nil {
		return nil, p
	}
	request := meaning.Request{Header: x.req.Header}
	if p := x.checkHead(&request); p != nil {
		return nil, p
	}
	return x.readChecked(&request, limit)
}

// commitMany serves /v1/commits.
func (x *exchange) commitMany() *api.Problem {
	body, p := x.readJSON(readgate.MaxCommitBytes)
	if p != nil {
		return p
	}
	writes, receipt, p := api.DecodeWrites(body)
	if p != nil {
		return p
	}
	if len(writes) > 0 {
		x.event.Shard = writes[0].Shard
	}
	return x.commit(writes, receipt)
}

func (x *exchange) commit(writes []readgate.Write, receipt string) *api.Problem {
	p := x.noteReceipt(receipt)
	if p != nil {
		return p
	}
	if x.change.key, p = x.idempotencyKey(); p != nil {
		return p
	}
	if p := x.filing.recallFirstCopy(x, nil); p != nil {
		return p
	}
	x.change.writes, x.change.mayBeRepeat = writes, x.change.key == "" && x.proxyMayRepeat()
	x.pass.Committing()
	return x.inTurn(gateway.WorkOf(writes)+x.pass.Reads()*admission.ItemWork, (*exchange).leaveToCommit)
}

// leaveToCommit takes a commit out of its batch. Judging it takes as long as dozens of reads, and may wait at many places.
func (x *exchange) leaveToCommit() *api.Problem {
	x.server.cfg.Gateway.PrefetchCommit(x.caller.Session, x.change.key) // the disk works while the batch's other requests are parsed
	return x.leave((*exchange).beginCommit)
}

func (x *exchange) beginCommit() (p *api.Problem) {
	if x.change.take != nil {
		return x.beginTake()
	}
	x.change.committing, p = x.caller.BeginCommit(x.ctx, &x.batch.round, x.change.key, x.change.writes)
	if p == nil {
		x.next.await(begun, (*exchange).answerCommit)
	}
	return p
}

func (x *exchange) answerCommit() *api.Problem {
	position, p := x.caller.FinishCommit(x.ctx, x.change.committing)
	if x.change.upload.end(x, p); p != nil {
		return x.warnOfRepeat(p)
	}
	if x.target.s3 != nil {
		x.sendWritten(position)
	} else if x.beginAccepted(http.StatusOK, position); x.caller.Outcome.Observed != 0 {
		x.sendJSON(jsonType, x.caller.Accepted())
	} else {
		x.send(jsonType, x.answer.accepted(position))
	}
	return nil
}

func (x *exchange) beginAccepted(status int, position readgate.Position) {
	x.begin(status)
	x.answer.setVersion(position.Made())
	x.answer.SetETag(uint64(position))
	x.answer.setReplayed(x.caller.Outcome.Replayed)
	if observed := x.caller.Outcome.Observed; observed != 0 {
		x.answer.Set("Readgate-Observed", string(observed.Code()))
	}
}

func (x *exchange) idempotencyKey() (string, *api.Problem) {
	return x.target.idempotencyKey(x.req.Header)
}
