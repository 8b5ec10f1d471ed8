package mcpapi

import (
	"cmp"
	"encoding/base64"
	"fmt"

	"readgate"
	"readgate/internal/base/charset"
	"readgate/internal/base/wait"
	"readgate/internal/gateway"
	"readgate/internal/server/api"
)

// A tool is what tools/list says of it, and how to run it.
type tool struct {
	Name        string  `json:"name"`
	Description string  `json:"description"`
	InputSchema *schema `json:"inputSchema"`
	Annotations object  `json:"annotations"`

	action Action
	run    func(*invocation) (output, *api.Problem)
}

var (
	reading = object{"readOnlyHint": true, "openWorldHint": false}
	writing = object{"openWorldHint": false}

	shardSchema   = text("the shard's name, such as plans/launch.md")
	contentSchema = text("the whole new content")
	typeSchema    = text("the media type, such as text/markdown; leave it out to keep the shard's own")
	keySchema     = text("a new unique text for each new change; repeat it only to retry a call that gave no outcome")
	editsSchema   = schema{Type: "array", Description: "the edits, made in order", Items: objectOf(properties{
		"old": text("a passage that occurs exactly once"),
		"new": text("what replaces it"),
	}, "old", "new")}
)

// There is no tool to reset a session. That is for launchers: a model that
// could would use it to get past a rejection.
var tools = []tool{{
	Name: "read", Annotations: reading, action: Read, run: read,
	Description: "Read a shard's current version. The first line of the result describes it, and all after that line is its content.",
	InputSchema: objectOf(properties{
		"shard": shardSchema,
		"since": {Type: "integer", Description: "a version that you have read, to get only the diff from it where that is possible"},
	}, "shard"),
}, {
	Name: "list", Annotations: reading, action: List, run: list,
	Description: "List the names of the shards in a folder and its subfolders, or only what lies directly in it.",
	InputSchema: objectOf(properties{
		"prefix":  text("a folder ending in a slash, such as plans/; leave it out for every shard"),
		"shallow": flag("true to show each subfolder as one name ending in a slash, in place of the shards beneath it"),
		"cursor":  text("the next of the page before"),
	}),
}, {
	Name: "write", Annotations: writing, action: Commit, run: writeOne(readgate.Put, `"content"`),
	Description: "Create a shard, or replace the whole content of one that you have read.",
	InputSchema: objectOf(properties{
		"shard": shardSchema, "content": contentSchema, "content_type": typeSchema, "idempotency_key": keySchema,
	}, "shard", "content"),
}, {
	Name: "edit", Annotations: writing, action: Commit, run: writeOne(readgate.Edit, `"edits"`),
	Description: "Replace passages of a shard that you have read. Either all the edits are made, or none.",
	InputSchema: objectOf(properties{"shard": shardSchema, "edits": editsSchema, "idempotency_key": keySchema}, "shard", "edits"),
}, {
	Name: "delete", Annotations: writing, action: Commit, run: writeOne(readgate.Delete, "nothing"),
	Description: "Delete a shard that you have read.",
	InputSchema: objectOf(properties{"shard": shardSchema, "idempotency_key": keySchema}, "shard"),
}, {
	Name: "commit", Annotations: writing, action: Commit, run: writeMany,
	Description: "Change several shards together: either all the writes are made, or none. You must have read each one that exists.",
	InputSchema: objectOf(properties{
		"writes": {
			Type: "array", Description: "the writes, each of a different shard and with exactly one of content, append, edits and delete",
			Items: objectOf(properties{
				"shard": shardSchema, "content": contentSchema, "append": text("text to add to the end"), "edits": editsSchema,
				"delete": flag("true to delete the shard"), "content_type": typeSchema,
			}, "shard"),
		},
		"idempotency_key": keySchema,
	}, "writes"),
}}

// tool returns the tool that a message calls, or nil.
func (m *message) tool() *tool {
	for i := range tools {
		if m.Method == "tools/call" && m.Params.Name == tools[i].Name {
			return &tools[i]
		}
	}
	return nil
}

func (m *message) commits() bool {
	t := m.tool()
	return t != nil && t.action == Commit
}

// A heading is the first line of what read shows.
type heading struct {
	Shard    string            `json:"shard"`
	Version  readgate.Position `json:"version"`
	DiffFrom readgate.Position `json:"diff_from,omitzero"`
	// These are set for content that is not text.
	Encoding    string `json:"encoding,omitzero"`
	ContentType string `json:"content_type,omitzero"`
}

func read(in *invocation) (output, *api.Problem) {
	var args struct {
		Shard word    `json:"shard"`
		Since version `json:"since"`
	}
	p := in.decode(&args)
	if p != nil {
		return output{}, p
	}
	in.call.Shard = string(args.Shard)
	if args.Since != 0 {
		return in.diff(readgate.Position(args.Since))
	}
	if p = in.Caller.BeginRead(in.ctx, in.Round, in.Reading, gateway.ReadRequest{Shard: in.call.Shard, Encoded: true}); p == nil {
		in.rest = (*invocation).finishRead
	}
	return output{}, p
}

func (in *invocation) finishRead() (output, *api.Problem) {
	doc, content, p := in.Caller.FinishRead(in.ctx, in.Reading)
	if p != nil {
		return output{}, p
	}
	doc.Content = content.Joined(&in.answer.joined)
	return show(in.call.Shard, doc)
}

func (in *invocation) diff(since readgate.Position) (output, *api.Problem) {
	wait.Before(in.ctx)
	in.call.Action = Diff
	doc, diff, p := in.Caller.Diff(in.ctx, in.call.Shard, since)
	switch {
	case p != nil:
		return output{}, p
	case diff == "":
		return show(in.call.Shard, doc)
	}
	return output{&heading{Shard: in.call.Shard, Version: doc.Version, DiffFrom: since}, []byte(diff)}, nil
}

// show returns the output for a whole version.
func show(shard string, doc readgate.Document) (output, *api.Problem) {
	if !doc.Exists {
		return output{}, api.Absent(shard)
	}
	about := &heading{Shard: shard, Version: doc.Version}
	content, isText := charset.Decode(doc.ContentType, doc.Content)
	if !isText {
		about.Encoding, about.ContentType = "base64", doc.ContentType
		content = base64.StdEncoding.AppendEncode(nil, doc.Content)
	}
	if content == nil {
		content = []byte{} // an empty shard has the line break too
	}
	return output{about, content}, nil
}

func list(in *invocation) (output, *api.Problem) {
	var args struct {
		Prefix  string   `json:"prefix"`
		Shallow api.Flag `json:"shallow"`
		Cursor  string   `json:"cursor"`
	}
	p := in.decode(&args)
	if p != nil {
		return output{}, p
	}
	wait.Before(in.ctx)
	var listing api.Listing
	if args.Shallow {
		listing, p = in.Caller.ListLevel(in.ctx, args.Prefix, args.Cursor)
	} else {
		listing, p = in.Caller.List(in.ctx, args.Prefix, args.Cursor, api.DefaultPageNames)
	}
	return output{about: listing}, p
}

// A write is one of /v1/commits, whose shard may come as a number.
type write struct {
	api.JSONWrite
	Shard word `json:"shard"`
}

func (w write) Write() (readgate.Write, *api.Problem) {
	w.JSONWrite.Shard = string(w.Shard)
	return w.JSONWrite.Write()
}

// writeOne returns a tool whose arguments are one write of /v1/commits, of one kind. needs names the argument that it takes.
func writeOne(kind readgate.WriteKind, needs string) func(*invocation) (output, *api.Problem) {
	return func(in *invocation) (output, *api.Problem) {
		var args struct {
			write
			Key word `json:"idempotency_key"`
		}
		args.Delete = kind == readgate.Delete
		if p := in.decode(&args); p != nil {
			return output{}, p
		}
		w, p := args.Write()
		if p != nil || w.Kind != kind {
			return output{}, api.Problemf(api.BadRequest, `Nothing was written: this tool takes %s besides "shard" and "idempotency_key", so call it again that way.`, needs)
		}
		return in.commit(args.Key, []readgate.Write{w})
	}
}

func writeMany(in *invocation) (output, *api.Problem) {
	var args struct {
		Writes api.WriteList[write] `json:"writes"`
		Key    word                 `json:"idempotency_key"`
	}
	if p := in.decode(&args); p != nil {
		return output{}, p
	}
	return in.commit(args.Key, args.Writes)
}

func (in *invocation) commit(key word, writes []readgate.Write) (output, *api.Problem) {
	if len(writes) > 0 {
		in.call.Shard = writes[0].Shard
	}
	if key == "" && in.Key != "" && in.severalCommits {
		return output{}, api.Problemf(api.BadRequest, `Nothing was written, because one Idempotency-Key header cannot name several commits: give each call its own "idempotency_key".`)
	}
	var p *api.Problem
	if *in.Committing, p = in.Caller.BeginCommit(in.ctx, in.Round, cmp.Or(string(key), in.Key), writes); p == nil {
		in.rest = (*invocation).finishCommit
	}
	return output{}, p
}

func (in *invocation) finishCommit() (output, *api.Problem) {
	_, p := in.Caller.FinishCommit(in.ctx, *in.Committing)
	if p != nil && in.Caller.ProxyKey != "" {
		p = forRepeat(p)
	}
	if p != nil {
		// A model with only these tools cannot follow a link, and must not be
		// shown the token in it.
		for i, stale := range p.Stale {
			if stale.Diff != "" {
				p.Stale[i].Diff = fmt.Sprintf("call read with since=%d", stale.Read)
			}
		}
		return output{}, p
	}
	return output{about: in.Caller.Accepted()}, nil
}
