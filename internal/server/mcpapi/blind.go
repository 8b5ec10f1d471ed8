package mcpapi

import (
	"cmp"

	"readgate"
	"readgate/internal/server/api"
)

var addProperties = properties{
	text("pointer", "the JSON pointer of the integer, through object keys only, such as /budget/travel"),
	integer("amount", "what to add; negative to subtract"),
	integer("min", "the least that the sum may be; leave it out for no bound"),
	integer("max", "the most that the sum may be; leave it out for no bound"),
}

var addProperty = property{"add", schema{
	Type: "object", Description: "adds to an integer in a JSON shard; needs an idempotency_key",
	Properties: addProperties, Required: []string{"pointer", "amount"},
}}

func add(in *invocation) (output, *api.Problem) {
	var args struct {
		api.JSONAdd
		Shard word `json:"shard"`
		commitArguments
	}
	if p := in.decode(&args); p != nil {
		return output{}, p
	}
	addition, p := args.Addition()
	if p != nil {
		return output{}, p
	}
	return in.commit(args.commitArguments, []readgate.Write{{Shard: string(args.Shard), Kind: readgate.Add, Add: addition}})
}

func take(in *invocation) (output, *api.Problem) {
	var args struct {
		api.JSONTake
		Key word `json:"idempotency_key"`
	}
	if p := in.decode(&args); p != nil {
		return output{}, p
	}
	in.call.Shard, in.Caller.Receipt = args.Shard, args.Receipt
	key, p := in.key(args.Key)
	if p != nil {
		return output{}, p
	}
	if *in.Committing, p = in.Caller.BeginTake(in.ctx, in.Round, key, &args.JSONTake); p == nil {
		in.rest = (*invocation).finishTake
	}
	return output{}, p
}

func (in *invocation) finishTake() (output, *api.Problem) {
	taken, p := in.Caller.FinishTake(in.ctx, *in.Committing)
	if p != nil {
		return in.withoutLinks(p)
	}
	in.call.Shard = cmp.Or(taken.Shard, in.call.Shard)
	return output{about: taken}, nil
}
