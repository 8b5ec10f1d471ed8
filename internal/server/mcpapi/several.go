package mcpapi

// Each call costs a model a turn, so read_many fetches several shards in one. They share a round of Raft and one answer, and are otherwise separate reads.

import (
	"slices"

	"readgate"
	"readgate/internal/gateway"
	"readgate/internal/gateway/admission"
	"readgate/internal/server/api"
)

var readManyTool = tool{
	Name: "read_many", Annotations: reading, action: Read, run: readMany,
	Description: "Read several shards at once. Each comes as a line that describes it and gives its length, then its content and a line break. " +
		"Name only those that you need, since a change to any of them rejects your next write.",
	InputSchema: objectOf(properties{array("shards", "their names, 64 at most", &schema{Type: "string"})}, "shards"),
}

// A fetch is one of those reads.
type fetch struct {
	request gateway.ReadRequest
	reading gateway.Reading
	problem *api.Problem
}

func readMany(in *invocation) (output, *api.Problem) {
	var args struct {
		Shards api.Names `json:"shards"`
	}
	if p := in.decode(&args); p != nil {
		return output{}, p
	} else if len(args.Shards) == 0 {
		return output{}, api.Problemf(api.BadRequest, `Nothing was read: give "shards", such as ["plans/launch.md", "budget.json"].`)
	}
	in.call.Shard = args.Shards[0]
	in.Caller.GoAlone()
	if err := admission.From(in.ctx).Work(in.ctx, len(args.Shards)*admission.ReadWork, nil); err != nil {
		return output{}, api.ProblemOf(err)
	}
	var round gateway.Round
	fetches := make([]fetch, len(args.Shards))
	for i, shard := range args.Shards {
		f := &fetches[i]
		if f.request = (gateway.ReadRequest{Shard: shard, Encoded: true}); in.Caller.Gateway.InParts(shard) {
			f.request.Question = readgate.Outline.Of("")
		}
		f.problem = in.Caller.BeginRead(in.ctx, &round, &f.reading, f.request)
	}
	round.Submit(in.ctx, false)
	return in.showAll(fetches), nil
}

// showAll finishes the reads. One that fails is told of in its place, and is no failure of the others.
func (in *invocation) showAll(fetches []fetch) (all output) {
	size := len(in.answer.Body)
	for i := range fetches {
		f := &fetches[i]
		var out output
		if f.problem == nil && size >= fullAnswerBytes {
			in.Caller.Gateway.Settle(f.reading.Receipt, false)
			f.problem = api.Problemf(readgate.TooLarge, "The result had reached %d bytes, so this shard is not shown: read it in another call.", fullAnswerBytes)
		} else if f.problem == nil {
			out, f.problem = in.showFetch(f)
		}
		if f.problem != nil {
			out.about = struct {
				Shard string `json:"shard"`
				*api.Problem
			}{f.request.Shard, f.problem}
		} else {
			about := out.about.(*heading)
			about.Bytes, out.content = new(len(out.content)), slices.Clone(out.content)
			size += len(about.Text)
		}
		f.reading.Release()
		size, all.several = size+len(out.content), append(all.several, out)
	}
	return all
}

func (in *invocation) showFetch(f *fetch) (output, *api.Problem) {
	doc, p := in.Caller.FinishRead(in.ctx, &f.reading)
	switch {
	case p != nil:
		return output{}, p
	case f.request.Question != "":
		return showPart(&f.request, &f.reading, doc, outlineHint)
	}
	return show(f.request.Shard, doc)
}
