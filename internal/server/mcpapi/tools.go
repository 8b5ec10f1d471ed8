package mcpapi

import (
	"context"
	"fmt"
	"net/url"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"readgate"
	"readgate/internal/server/api"
)

// There is no tool to reset a session. That is for launchers: a model that
// could would use it to get past a rejection.
func addTools(server *mcp.Server) {
	reading := &mcp.ToolAnnotations{ReadOnlyHint: true, OpenWorldHint: new(false)}
	writing := &mcp.ToolAnnotations{OpenWorldHint: new(false)}
	addTool(server, &mcp.Tool{Name: "read", Annotations: reading,
		Description: "Read a shard's current version. The first part of the result describes it, and the second is its content."}, read)
	addTool(server, &mcp.Tool{Name: "list", Annotations: reading,
		Description: "List the names of the shards in a folder and its subfolders."}, list)
	addTool(server, &mcp.Tool{Name: "write", Annotations: writing,
		Description: "Create a shard, or replace the whole content of one that you have read."}, write)
	addTool(server, &mcp.Tool{Name: "edit", Annotations: writing,
		Description: "Replace passages of a shard that you have read. Either all the edits are made, or none."}, edit)
	addTool(server, &mcp.Tool{Name: "delete", Annotations: writing,
		Description: "Delete a shard that you have read."}, remove)
}

type readInput struct {
	Shard string            `json:"shard" jsonschema:"the shard's name, such as plans/launch.md"`
	Since readgate.Position `json:"since,omitempty" jsonschema:"a version that you have read, to get only the diff from it where that is possible"`
}

func read(ctx context.Context, c *api.Caller, in readInput) ([]mcp.Content, *api.Problem) {
	var (
		doc  readgate.Document
		diff string
		p    *api.Problem
	)
	if in.Since == 0 {
		doc, p = c.Read(ctx, in.Shard, false)
	} else {
		doc, diff, p = c.Diff(ctx, in.Shard, in.Since)
	}
	if p != nil {
		return nil, p
	}
	if !doc.Exists {
		return nil, api.Absent(in.Shard)
	}
	about := struct {
		Shard    string            `json:"shard"`
		Version  readgate.Position `json:"version"`
		DiffFrom readgate.Position `json:"diff_from,omitzero"`
	}{Shard: in.Shard, Version: doc.Version}
	var content mcp.Content
	switch {
	case diff != "":
		about.DiffFrom, content = in.Since, &mcp.TextContent{Text: diff}
	case utf8.Valid(doc.Content):
		content = &mcp.TextContent{Text: string(doc.Content)}
	default:
		uri := url.URL{Scheme: "readgate", Path: "/" + in.Shard}
		content = &mcp.EmbeddedResource{Resource: &mcp.ResourceContents{URI: uri.String(), MIMEType: doc.ContentType, Blob: doc.Content}}
	}
	return append(asJSON(about), content), nil
}

type listInput struct {
	Prefix string `json:"prefix,omitempty" jsonschema:"a folder ending in a slash, such as plans/; leave it out for every shard"`
	Cursor string `json:"cursor,omitempty" jsonschema:"the next of the page before"`
}

func list(ctx context.Context, c *api.Caller, in listInput) ([]mcp.Content, *api.Problem) {
	listing, p := c.List(ctx, in.Prefix, in.Cursor, api.DefaultPageNames)
	return asJSON(listing), p
}

type commitInput struct {
	Shard string `json:"shard" jsonschema:"the shard's name, such as plans/launch.md"`
	Key   string `json:"idempotency_key,omitempty" jsonschema:"a new unique text for each new change; repeat it only to retry a call that gave no outcome"`
}

type writeInput struct {
	commitInput
	Content string `json:"content" jsonschema:"the whole new content"`
}

func write(ctx context.Context, c *api.Caller, in writeInput) ([]mcp.Content, *api.Problem) {
	return commit(ctx, c, in.commitInput, readgate.Write{Kind: readgate.Put, Content: []byte(in.Content)})
}

type editInput struct {
	commitInput
	Edits []struct {
		Old string `json:"old" jsonschema:"a passage that occurs exactly once"`
		New string `json:"new" jsonschema:"what replaces it"`
	} `json:"edits" jsonschema:"the edits, made in order"`
}

func edit(ctx context.Context, c *api.Caller, in editInput) ([]mcp.Content, *api.Problem) {
	w := readgate.Write{Kind: readgate.Edit}
	for _, e := range in.Edits {
		w.Edits = append(w.Edits, readgate.Replacement(e))
	}
	return commit(ctx, c, in.commitInput, w)
}

func remove(ctx context.Context, c *api.Caller, in commitInput) ([]mcp.Content, *api.Problem) {
	return commit(ctx, c, in, readgate.Write{Kind: readgate.Delete})
}

func commit(ctx context.Context, c *api.Caller, in commitInput, w readgate.Write) ([]mcp.Content, *api.Problem) {
	w.Shard = in.Shard
	position, p := c.Commit(ctx, in.Key, []readgate.Write{w})
	if p != nil {
		// A model with only these tools cannot follow a link, and must not be
		// shown the token in it.
		for i, stale := range p.Stale {
			if stale.Diff != "" {
				p.Stale[i].Diff = fmt.Sprintf("call read with since=%d", stale.Read)
			}
		}
		return nil, p
	}
	return asJSON(map[string]readgate.Position{"position": position}), nil
}

func asJSON(value any) []mcp.Content {
	text, _ := json.Marshal(value, jsontext.AllowInvalidUTF8(true)) // our own types always encode
	return []mcp.Content{&mcp.TextContent{Text: string(text)}}
}
