package mcpapi

import (
	"readgate"
	"readgate/internal/server/api"
)

var moveTool = tool{
	Name: "move", Annotations: writing, action: Commit, run: move,
	Description: "Move or rename a shard that you have read. Give the version that you read. The new name must be free.",
	InputSchema: objectOf(properties{shardProperty, versionProperty, text("to", "its whole new name, such as done/launch.md"), receiptProperty, keyProperty}, "shard", "to"),
}

// move is a copy and a delete in one commit. Like the file tools that models know, it overwrites nothing.
func move(in *invocation) (output, *api.Problem) {
	var args struct {
		Shard   word        `json:"shard"`
		Version api.Version `json:"version"`
		To      word        `json:"to"`
		commitArguments
	}
	if p := in.decode(&args); p != nil {
		return output{}, p
	} else if args.Shard == args.To {
		return output{}, api.Problemf(api.BadRequest, `Nothing was moved: give the shard's name as "shard", and another as "to".`)
	}
	from, to := readgate.Write{Shard: string(args.Shard), Kind: readgate.Delete}, string(args.To)
	if args.Version.Given {
		from.RestsOn = &args.Version.Position
	}
	isFree := &readgate.Condition{NoneMatch: &readgate.Versions{Any: true}}
	if _, p := in.commit(args.commitArguments, []readgate.Write{from, {Shard: to, From: from.Shard, Condition: isFree}}); p != nil {
		return output{}, p
	}
	in.rest = func(in *invocation) (output, *api.Problem) {
		out, p := in.finishCommit()
		if p != nil && p.Code == readgate.PreconditionFailed {
			p = api.Problemf(readgate.NameInUse, `Nothing was moved, because %q exists. If you have made this call before, it may be the shard that you moved, so do not delete it unread. Otherwise give another name as "to".`, to)
		}
		return out, p
	}
	return output{}, nil
}
