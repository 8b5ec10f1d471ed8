package mcpapi

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/goccy/go-json/jsontext"

	"readgate"
	"readgate/internal/base/charset"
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

	shardProperty    = text("shard", "the shard's name, such as plans/launch.md")
	contentProperty  = text("content", "the whole new content, without the first line that read adds")
	encodingProperty = text("encoding", "base64 if the content is in base64, as read shows what is not text; otherwise leave it out")
	insertProperty   = text("insert", "the lines to insert")
	lineProperty     = integer("line", "for an insert: the number of the line that it follows, counted from 1; 0 for the start")
	typeProperty     = text("content_type", "the media type, such as text/markdown; leave it out to keep the shard's own")
	keyProperty      = text("idempotency_key", "a new unique text for each new change; repeat it only to retry a call that gave no outcome")
	receiptProperty  = text("receipt", "the receipt of a rejection that showed changes, once you have revised your plan for them; otherwise leave it out")
	versionProperty  = integer("version", "always give this to replace, insert into, move or delete a shard: the version that your last read of it showed, "+
		"or the position of your own later write of it; 0 if it does not exist")
	editsProperty = array("edits", "the edits, made in order", objectOf(properties{
		text("old", "a passage that occurs exactly once"),
		text("new", "what replaces it"),
	}, "old", "new"))
)

// There is no tool to reset a session. That is for launchers: a model that
// could would use it to get past a rejection.
var tools = []tool{{
	Name: "read", Annotations: reading, action: Read, run: read,
	Description: "Read a shard's current version. The first line of the result describes it, and all after that line is its content.",
	InputSchema: objectOf(properties{
		shardProperty,
		integer("since", "a version that you have read, to get only the diff from it where that is possible"),
	}, "shard"),
}, readManyTool, {
	Name: "list", Annotations: reading, action: List, run: list,
	Description: "List the names of the shards in a folder and its subfolders, or only what lies directly in it.",
	InputSchema: objectOf(properties{
		text("prefix", "a folder ending in a slash, such as plans/; leave it out for every shard"),
		flag("shallow", "true to show each subfolder as one name ending in a slash, in place of the shards beneath it"),
		text("cursor", "the next of the page before"),
	}),
}, searchTool, {
	Name: "write", Annotations: writing, action: Commit, run: writeOne(readgate.Put, `"content"`),
	Description: "Create a shard, or replace the whole content of one that you have read. Give the version that you read.",
	InputSchema: objectOf(properties{shardProperty, versionProperty, contentProperty, encodingProperty, typeProperty, receiptProperty, keyProperty}, "shard", "content"),
}, {
	Name: "edit", Annotations: writing, action: Commit, run: writeOne(readgate.Edit, `"edits"`),
	Description: "Replace passages of a shard that you have read. Either all the edits are made, or none.",
	InputSchema: objectOf(properties{shardProperty, editsProperty, receiptProperty, keyProperty}, "shard", "edits"),
}, {
	Name: "insert", Annotations: writing, action: Commit, run: writeOne(readgate.Insert, `"line" and "insert"`),
	Description: "Insert lines into a shard that you have read, after the line of some number. Give the version that you read.",
	InputSchema: objectOf(properties{shardProperty, versionProperty, lineProperty, insertProperty, receiptProperty, keyProperty}, "shard", "line", "insert"),
}, moveTool, {
	Name: "delete", Annotations: writing, action: Commit, run: writeOne(readgate.Delete, "nothing"),
	Description: "Delete a shard that you have read. Give the version that you read.",
	InputSchema: objectOf(properties{shardProperty, versionProperty, receiptProperty, keyProperty}, "shard"),
}, {
	Name: "append", Annotations: writing, action: Commit, run: writeOne(readgate.Append, `"append"`),
	Description: "Add text to the end of a shard, such as a log. Do not read it first: appends then never conflict.",
	InputSchema: objectOf(properties{shardProperty, text("append", "the text, with its own line break"), receiptProperty, keyProperty}, "shard", "append"),
}, {
	Name: "add", Annotations: writing, action: Commit, run: add,
	Description: "Add to an integer in a JSON shard, such as a budget. Do not read it first: give bounds, and the call fails if the sum would break one.",
	InputSchema: objectOf(slices.Concat(properties{shardProperty}, addProperties, properties{receiptProperty, keyProperty}), "shard", "pointer", "amount", "idempotency_key"),
}, {
	Name: "take", Annotations: writing, action: Commit, run: take,
	Description: "Claim a task: move one shard from a folder to yours, and read it. No two agents get the same one. Do not list the folder first.",
	InputSchema: objectOf(properties{
		text("from", "the folder of open tasks, such as open/"), text("to", "your own folder, such as doing/ann/"), receiptProperty, keyProperty,
	}, "from", "to", "idempotency_key"),
}, {
	Name: "commit", Annotations: writing, action: Commit, run: writeMany,
	Description: "Change several shards together: either all the writes are made, or none. You must have read each one that exists, except to append or add.",
	InputSchema: objectOf(properties{
		array("writes", "the writes, each of a different shard and with exactly one of content, append, edits, insert, add, copy and delete", objectOf(properties{
			shardProperty, versionProperty, contentProperty, text("append", "text to add to the end"), editsProperty, lineProperty, insertProperty, addProperty,
			text("copy", "the name of another shard that you have read, whose content this one is to get"),
			flag("delete", "true to delete the shard"), encodingProperty, typeProperty,
		}, "shard")),
		receiptProperty, keyProperty,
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
	Shard    string         `json:"shard"`
	Version  readgate.Shown `json:"version"`
	DiffFrom readgate.Shown `json:"diff_from,omitzero"`
	Part     *api.Part      `json:"part,omitzero"`
	Hint     string         `json:"hint,omitzero"`
	// These are set for content that is not text.
	Encoding    string `json:"encoding,omitzero"`
	ContentType string `json:"content_type,omitzero"`
	// Bytes is the length of the content as it is shown, if more follows that.
	Bytes *int `json:"bytes,omitzero"`
	// Text is api.Text.Legible. It comes last, since it may be long.
	Text string `json:"text,omitzero"`

	room [128]byte // for appendPlain
}

// appendPlain adds a heading that has only a shard and a version, as text within a JSON string.
func (h *heading) appendPlain(out []byte) []byte {
	line, _ := jsontext.AppendQuote(append(h.room[:0], `{"shard":`...), h.Shard) // a name that has been read is valid
	return api.AppendEscaped(out, append(strconv.AppendUint(append(line, `,"version":`...), uint64(h.Version), 10), '}'))
}

type readArguments struct {
	Shard word        `json:"shard"`
	Since api.Version `json:"since"`
	partArguments
}

func read(in *invocation) (output, *api.Problem) {
	args := &in.readArguments
	p := in.decode(args)
	if p != nil {
		return output{}, p
	}
	in.call.Shard = string(args.Shard)
	question, p := args.question()
	rest := (*invocation).finishRead
	switch {
	case p != nil:
		return output{}, p
	case question != "" && bool(args.Whole):
		return output{}, api.Problemf(api.BadRequest, `The read asks for a part and for the whole: leave out "whole".`)
	case question != "":
		rest = finishPart(question, "")
	case !bool(args.Whole) && in.Caller.Gateway.InParts(in.call.Shard):
		question = readgate.Outline.Of("")
		rest = finishPart(question, outlineHint)
	case args.Since.Position != 0:
		return in.diff(readgate.Shown(args.Since.Position))
	}
	if p = in.Caller.BeginRead(in.ctx, in.Round, in.Reading, gateway.ReadRequest{Shard: in.call.Shard, Question: question, Encoded: true}); p == nil {
		in.rest, in.isPlainRead = rest, question == "" && args.Since.Position == 0
	}
	return output{}, p
}

func (in *invocation) finishRead() (output, *api.Problem) {
	doc, p := in.Caller.FinishRead(in.ctx, in.Reading)
	if p != nil {
		return output{}, p
	}
	return in.heading.show(in.call.Shard, doc)
}

// show is the function of that name, but mostly makes this the output's heading.
func (h *heading) show(shard string, doc readgate.ShownDocument) (output, *api.Problem) {
	if !isLikelyText(&doc) {
		return show(shard, doc)
	}
	// Escaping the content tells whether it is text, so it need not be read twice.
	h.Shard, h.Version = shard, doc.Version
	return output{about: h, content: doc.Content, unchecked: doc}, nil
}

// isLikelyText bounds what is escaped in vain, since other bytes can grow sixfold. Most binary formats have a zero early on.
func isLikelyText(doc *readgate.ShownDocument) bool {
	const maxBytes, startBytes = 64 << 10, 256
	size := len(doc.Content)
	return size > 0 && size <= maxBytes && !charset.Foreign(doc.ContentType) && bytes.IndexByte(doc.Content[:min(size, startBytes)], 0) < 0
}

func (in *invocation) diff(since readgate.Shown) (output, *api.Problem) {
	in.Caller.GoAlone()
	in.call.Action = Diff
	doc, diff, p := in.Caller.Diff(in.ctx, in.call.Shard, since)
	switch {
	case p != nil:
		return output{}, p
	case diff == "":
		return show(in.call.Shard, doc)
	}
	return output{about: &heading{Shard: in.call.Shard, Version: doc.Version, DiffFrom: since}, content: []byte(diff)}, nil
}

// show returns the output for a whole version.
func show(shard string, doc readgate.ShownDocument) (output, *api.Problem) {
	if !doc.Exists {
		return output{}, api.Absent(shard)
	}
	text := api.TextOf(&doc)
	about := &heading{Shard: shard, Version: doc.Version, Encoding: text.Encoding, Text: text.Legible}
	if text.Encoding != "" {
		about.ContentType = doc.ContentType
	}
	if text.Content == nil {
		text.Content = []byte{} // an empty shard has the line break too
	}
	return output{about: about, content: text.Content}, nil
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
	in.Caller.GoAlone()
	var listing api.Listing
	if args.Shallow {
		listing, p = in.Caller.ListLevel(in.ctx, args.Prefix, args.Cursor)
	} else {
		listing, p = in.Caller.List(in.ctx, args.Prefix, args.Cursor, api.DefaultPageNames)
	}
	return output{about: listing}, p
}
