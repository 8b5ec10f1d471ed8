package mirror

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A remote is the folder of shards.
type remote struct {
	client *admin.Client
	prefix string
}

// An outage is a failure that says nothing of the request, and may pass.
type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

var errOldNode = errors.New("the node is of a release that has no sync: upgrade it")

func codeOf(err error) readgate.Code {
	if p, ok := errors.AsType[*api.Problem](err); ok {
		return p.Code
	}
	return ""
}

func (r remote) call(ctx context.Context, method, path, origin string, in, out any) error {
	const patience = 2 * time.Minute // for the largest batch on a slow link
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var body []byte
	if in != nil {
		body, _ = json.Marshal(in) // strings, numbers and bytes always encode
	}
	answer, err := r.client.Open(ctx, method, path, http.Header{operator.SyncOriginHeader: {origin}, "Content-Type": {"application/json"}}, bytes.NewReader(body))
	if err == nil {
		defer answer.Body.Close()
		err = json.NewDecoder(answer.Body).Decode(out)
	}
	switch p, refused := errors.AsType[*api.Problem](err); {
	case err == nil:
		return nil
	case !refused || p.Status >= http.StatusTooManyRequests || p.Status == http.StatusRequestTimeout || p.Status == http.StatusGone:
		return outage{err}
	case p.Code == api.NoRoute:
		return errOldNode
	}
	return err
}

func (r remote) changes(ctx context.Context, origin string, since readgate.Position, wait bool) (found operator.Versions, err error) {
	query := url.Values{"prefix": {r.prefix}, "origin": {origin}, "since": {fmt.Sprint(since)}}
	if wait {
		query.Set("wait", "")
	}
	err = r.call(ctx, http.MethodGet, operator.SyncChangesPath+"?"+query.Encode(), origin, nil, &found)
	return found, err
}

// fetch returns the shards of all the files, or of the first few.
func (r remote) fetch(ctx context.Context, origin string, files []*job) (copies []operator.Copy, err error) {
	var shards []string
	for _, j := range files {
		shards = append(shards, r.prefix+j.name)
	}
	err = r.call(ctx, http.MethodPost, operator.SyncFetchPath, origin, shards, &copies)
	if err == nil && (len(copies) == 0 || len(copies) > len(shards)) {
		err = errors.New("the node sent other shards than were asked for")
	}
	return copies, err
}

func (r remote) commit(ctx context.Context, origin string, copies []operator.Copy) (done operator.Synced, err error) {
	err = r.call(ctx, http.MethodPost, operator.SyncCommitPath, origin, copies, &done)
	return done, err
}

// past returns what is kept of a file's shard. A node of release 9 tells of nothing.
func (r remote) past(ctx context.Context, origin, name string) (past operator.Past, err error) {
	err = r.call(ctx, http.MethodGet, operator.SyncHistoryPath+"?"+url.Values{"name": {r.prefix + name}}.Encode(), origin, nil, &past)
	if errors.Is(err, errOldNode) {
		return past, nil
	}
	return past, err
}

// version returns an earlier text of a file's shard, if that is still kept.
func (r remote) version(ctx context.Context, origin, name string, version readgate.Position) (_ text, kept bool, _ error) {
	var c operator.Copy
	query := url.Values{"name": {r.prefix + name}, "version": {fmt.Sprint(version)}}
	err := r.call(ctx, http.MethodGet, operator.SyncVersionPath+"?"+query.Encode(), origin, nil, &c)
	if errors.Is(err, errOldNode) || codeOf(err) == readgate.VersionGone {
		return text{}, false, nil
	}
	return textOf(c.Content), err == nil, err
}
