package restapi

import (
	"net/http"
	"strconv"

	"readgate"
	"readgate/internal/server/api"
	"readgate/internal/server/edge"
	"readgate/internal/server/meaning"
)

// CommitOne serves a PUT, POST, PATCH or DELETE of a shard.
func CommitOne(x *edge.Exchange) *api.Problem {
	p := x.Caller.HasSession()
	if p != nil {
		return p
	}
	writes := x.OneWrite()
	w := &writes[0]
	if w.Shard, p = shardAfter(x, edge.ShardsPath); p != nil {
		return p
	}
	request := meaning.Request{Header: x.Req.Header, OneShard: true, Mounted: x.Target.Mounted, PostReplaces: x.Target.PostReplaces}
	if p := checkHead(x, &request); p != nil {
		return p
	}
	w.Condition = edge.ConditionOf(x.Req.Header)
	switch {
	case x.Req.Header.IsDelete():
		w.Kind, p = readgate.Delete, readDelete(x, &request)
	case request.IsPatch():
		p = readPatch(x, &request, w)
	default:
		p = readContent(x, &request, w)
	}
	if p != nil {
		return p
	}
	return x.Commit(edge.Intent{Writes: writes, Show: sendAccepted})
}

// checkHead refuses a commit whose headers or query ask for something else.
func checkHead(x *edge.Exchange, request *meaning.Request) *api.Problem {
	if request.Query = x.Target.Query; request.Query != "" {
		request.SessionParameter = x.Server().NamingSoFar().Query
	}
	return request.CheckHead()
}

func readDelete(x *edge.Exchange, request *meaning.Request) *api.Problem {
	if !request.Mounted {
		return nil
	}
	body, p := x.ReadChecked(request, readgate.MaxShardBytes)
	if p != nil {
		return p
	}
	return meaning.CheckDelete(body)
}

func readPatch(x *edge.Exchange, request *meaning.Request, w *readgate.Write) *api.Problem {
	body, p := x.ReadChecked(request, readgate.MaxShardBytes)
	if p == nil {
		w.Content = api.WithoutBOM(x.CutReceipt(body))
		w.Kind, w.Doubts, p = request.PatchKind(w.Content)
	}
	return p
}

// readContent makes the body the content of a write.
func readContent(x *edge.Exchange, request *meaning.Request, w *readgate.Write) (p *api.Problem) {
	w.ContentType = string(x.Req.Header.ContentType())
	if w.Content, p = x.ReadChecked(request, readgate.MaxShardBytes); p != nil {
		return p
	}
	if !request.HasDigests() && !request.IsCompressed() {
		if p = x.CheckWhole(w.Content); p != nil {
			return p
		}
	}
	w.Content = x.CutReceipt(w.Content)
	w.Doubts, p = request.CheckContent(w.Content)
	return p
}

// readJSON returns the body of a commit, which is JSON whatever its Content-Type says.
func readJSON(x *edge.Exchange, limit int) ([]byte, *api.Problem) {
	if p := x.Caller.HasSession(); p != nil {
		return nil, p
	}
	request := meaning.Request{Header: x.Req.Header}
	if p := checkHead(x, &request); p != nil {
		return nil, p
	}
	body, p := x.ReadChecked(&request, limit)
	body = x.CutReceipt(body)
	x.Caller.ReceiptInBody = false // a rejection names the member for it, which every kind of write can use
	return body, p
}

// CommitMany serves /v1/commits.
func CommitMany(x *edge.Exchange) *api.Problem {
	body, p := readJSON(x, readgate.MaxCommitBytes)
	if p != nil {
		return p
	}
	writes, receipt, p := api.DecodeWrites(body)
	if p != nil {
		return p
	}
	if len(writes) > 0 {
		x.Event.Shard = writes[0].Shard
	}
	x.Caller.Receipt = receipt
	for i := range writes {
		if p := x.Caller.TakeReceiptIn(&writes[i]); p != nil {
			return p
		}
	}
	return x.Commit(edge.Intent{Writes: writes, Receipt: x.Caller.Receipt, Show: sendAccepted})
}

func sendAccepted(x *edge.Exchange, position readgate.Position) {
	if x.BeginAccepted(http.StatusOK, position); x.Caller.Outcome.Observed != 0 || len(x.Caller.Outcome.Merged) > 0 {
		x.SendJSON(edge.JSONType, x.Caller.Accepted())
		return
	}
	text := &x.Answer.Text
	text.Reset()
	text.Grow(64)
	x.Send(edge.JSONType, append(strconv.AppendUint(append(text.AvailableBuffer(), `{"position":`...), uint64(position), 10), "}\n"...))
}
