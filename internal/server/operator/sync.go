package operator

// These routes serve readgate sync, to anyone with a token for the folder; see adminapi.Router.MountForPeople.
// A person is no session, so nothing is recorded as a read. Each write names the version that it replaces, which goes to the trash.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"readgate"
	"readgate/internal/base/lines"
	"readgate/internal/core/record"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// The routes of readgate sync.
const (
	SyncChangesPath = "/v1/sync/changes" // GET ?prefix=&origin=&since=&wait, answered with Versions
	SyncFetchPath   = "/v1/sync/fetch"   // POST a list of names, answered with a list of Copy for the first few
	SyncCommitPath  = "/v1/sync/commit"  // POST a list of Copy, answered with Synced
	SyncHistoryPath = "/v1/sync/history" // GET ?name=, answered with Past
	SyncVersionPath = "/v1/sync/version" // GET ?name=&version=, answered with a Copy
)

// Versions says which shards have changed, and has the latest version of each. That may be its deletion.
type Versions struct {
	// Origin changes whenever a version may have come to mean other content: in another cluster, or after a restore or a loss.
	Origin string                       `json:"origin"`
	Shards map[string]readgate.Position `json:"shards"`
	// Next is the following request's since. Unless More is set, it is the present.
	Next readgate.Position `json:"next"`
	More bool              `json:"more"`
}

// A Copy is a version of a shard. In a commit it is what is to follow Version, which is a deletion if WasAbsent is set.
type Copy struct {
	Shard       string            `json:"shard"`
	Version     readgate.Position `json:"version"`
	WasAbsent   bool              `json:"was_absent,omitzero"`
	Absent      bool              `json:"absent,omitzero"`
	ContentType string            `json:"content_type,omitzero"`
	Content     []byte            `json:"content,omitzero"`
	// Never is set if the shard has never been written, though a restore has given it a version.
	Never bool `json:"never,omitzero"`
	// Merge lets the node merge the content with any later versions. A client far away would never find a busy shard unchanged.
	Merge bool `json:"merge,omitzero"`
}

// Synced is the answer to a commit.
type Synced struct {
	Position readgate.Position `json:"position"`
	// Merged has the shards that hold more than was sent.
	Merged []string `json:"merged,omitzero"`
}

// SyncOriginHeader has the Origin of the versions that a fetch or a commit rests on.
const SyncOriginHeader = "Sync-Origin"

type syncRoutes struct{ *routes }

func (o syncRoutes) mount() {
	o.server.MountForPeople("GET "+SyncChangesPath, timeout, o.syncChanges)
	o.server.MountForPeople("POST "+SyncFetchPath, timeout, o.syncFetch)
	o.server.MountForPeople("POST "+SyncCommitPath, timeout, o.syncCommit)
	o.server.MountForPeople("GET "+SyncHistoryPath, timeout, o.syncHistory)
	o.server.MountForPeople("GET "+SyncVersionPath, timeout, o.syncVersion)
}

func (o syncRoutes) origin() string {
	return fmt.Sprintf("%x", readgate.ShardID(fmt.Sprint(node.ClusterID(o.node), " ", o.Directory.Map().Settings.Floor)))
}

func (o syncRoutes) checkOrigin(r *http.Request) error {
	if r.Header.Get(SyncOriginHeader) != o.origin() {
		return api.Problemf(readgate.ChangesGone, "The versions are from another cluster, or from before a restore: ask for the changes again.")
	}
	return nil
}

// syncChanges lists every shard beneath the prefix, if the record cannot say which have changed.
func (o syncRoutes) syncChanges(r *http.Request, grant *access.Grant) (any, error) {
	ctx, query := r.Context(), r.URL.Query()
	prefix, err := prefixOf(r)
	if err != nil {
		return nil, err
	}
	if !grant.MayRead(prefix) {
		return nil, api.Problemf(api.Forbidden, "Your token may not read all of %q: give --prefix a folder that it may.", cmp.Or(prefix, "/"))
	}
	q := record.Query{Filter: record.Filter{Prefix: prefix}}
	q.After, err = parseVersion(cmp.Or(query.Get("since"), "0"))
	if err = cmp.Or(err, o.checkOpen(ctx)); err != nil {
		return nil, err
	}
	if query.Has("wait") {
		q.Wait = changesWait
	}
	adminapi.Routine(r)
	found := Versions{Origin: o.origin(), Shards: map[string]readgate.Position{}}
	if query.Get("origin") != found.Origin {
		err = o.listVersions(ctx, prefix, &found)
	} else if err = o.followVersions(ctx, q, &found); codeOf(err) == readgate.ChangesGone {
		err = o.listVersions(ctx, prefix, &found)
	}
	return found, cmp.Or(err, grant.Check(ctx))
}

func (o syncRoutes) followVersions(ctx context.Context, q record.Query, found *Versions) error {
	page, err := o.Commits(ctx, q)
	if err != nil {
		return err
	}
	wanted := agentShardsUnder(q.Prefix)
	for _, c := range page.Commits {
		for _, w := range c.Writes {
			if wanted(w.Shard) {
				found.Shards[w.Shard] = c.Position
			}
		}
	}
	found.Next, found.More = page.Through, page.More
	return nil
}

func (o syncRoutes) listVersions(ctx context.Context, prefix string, found *Versions) error {
	snapshot, err := o.Snapshot(ctx)
	if err != nil {
		return err
	}
	found.Next = snapshot.Position
	var mu sync.Mutex
	return snapshot.EachVersion(ctx, agentShardsUnder(prefix), func(shard string, version readgate.Position) {
		mu.Lock()
		defer mu.Unlock()
		found.Shards[shard] = version
	})
}

// decodeList reads a body with a list of shards, each of which the token must cover.
func decodeList[T any](r *http.Request, shardOf func(T) string, covered func(string) bool, verb string) (list []T, _ error) {
	dec := json.NewDecoder(r.Body)
	_, err := dec.Token()
	for seen := map[string]bool{}; err == nil && dec.More(); {
		var item T
		if err = dec.Decode(&item); err != nil {
			break
		}
		shard := shardOf(item)
		switch err := checkShard(shard); {
		case err != nil:
			return nil, err
		case !covered(shard):
			return nil, api.Problemf(api.Forbidden, "Your token may not %s %q.", verb, shard)
		case seen[shard] || len(list) == readgate.MaxCommitWrites:
			return nil, api.Problemf(api.BadRequest, "Name each shard once, and at most %d.", readgate.MaxCommitWrites)
		}
		list, seen[shard] = append(list, item), true
	}
	if err == nil {
		_, err = dec.Token() // the list's end, which one that is cut short lacks
	}
	if err != nil || list == nil {
		return nil, api.Problemf(api.BadRequest, "The body is not a list of shards: use the readgate sync of this release.")
	}
	return list, nil
}

func (o syncRoutes) syncFetch(r *http.Request, grant *access.Grant) (any, error) {
	const atOnce, enoughBytes = 16, 8 << 20
	ctx := r.Context()
	names, err := decodeList(r, func(name string) string { return name }, grant.MayRead, "read")
	if err != nil {
		return nil, err
	}
	copies, total := []Copy{}, 0
	for some := range slices.Chunk(names, atOnce) {
		found := make([]Copy, len(some))
		var group errgroup.Group
		for i, name := range some {
			group.Go(func() error {
				doc, err := o.Peek(ctx, name, 0)
				found[i] = Copy{Shard: name, Version: doc.Version, Absent: !doc.Exists, ContentType: doc.ContentType, Content: doc.Content}
				found[i].Never = !doc.Exists && doc.Version == o.absence()
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, c := range found {
			copies, total = append(copies, c), total+len(c.Content)
		}
		if total > enoughBytes {
			break
		}
	}
	adminapi.Note(r, "shows", "content", "shards", len(copies))
	return copies, cmp.Or(o.checkOrigin(r), grant.Check(ctx))
}

func (o syncRoutes) syncCommit(r *http.Request, grant *access.Grant) (any, error) {
	ctx := r.Context()
	copies, err := decodeList(r, func(c Copy) string { return c.Shard }, grant.MayWrite, "write")
	if err = cmp.Or(err, o.checkOpen(ctx), o.checkOrigin(r)); err != nil {
		return nil, err
	}
	var writes []readgate.Write
	for _, c := range copies {
		w := readgate.Write{Shard: c.Shard, Condition: readgate.Unchanged(c.Version, !c.WasAbsent), Trash: readgate.TrashUntilExpired}
		if err := cmp.Or(checkContentType(c.ContentType), o.server.CheckNames(ctx, c.Shard)); err != nil {
			return nil, err
		}
		switch {
		case len(c.Content) > readgate.MaxShardBytes:
			return nil, api.Problemf(readgate.TooLarge, "A shard is at most %d MiB.", readgate.MaxShardBytes>>20)
		case c.Absent:
			w.Kind = readgate.Delete
		case c.WasAbsent:
			w.Content, w.ContentType = c.Content, c.ContentType
		default:
			w.Content, w.ContentType = c.Content, typeAfterImport(c.ContentType, c.Content)
		}
		writes = append(writes, w)
	}
	by := author{session: readgate.SystemSession("sync")}
	if grant.Holder != "" {
		by.session = grant.Qualify(access.SyncSession)
	}
	return o.commitOrMerge(ctx, by, copies, writes)
}

// commitOrMerge commits the writes of some copies. While only shards that may be merged are in the way, it tries again for a while.
func (o syncRoutes) commitOrMerge(ctx context.Context, by author, copies []Copy, writes []readgate.Write) (done Synced, err error) {
	const patience = 2 * time.Second
	for began := time.Now(); ; {
		done.Position, err = o.overwrite(ctx, by, writes)
		if codeOf(err) != readgate.PreconditionFailed || time.Since(began) > patience {
			return done, err
		}
		merged := false
		for i := range copies {
			c, w := &copies[i], &writes[i]
			now, failure := o.Peek(ctx, c.Shard, 0)
			if failure != nil {
				return done, failure
			} else if now.Version == c.Version {
				continue
			} else if !c.Merge || c.Absent || c.WasAbsent || !now.Exists {
				return done, err
			}
			if others, failure := o.onlyOthersSince(ctx, by, c); !others { // this may be a second copy of the request
				return done, cmp.Or(failure, err)
			}
			base, failure := o.Peek(ctx, c.Shard, c.Version)
			content, ok := lines.Merge(base.Content, w.Content, now.Content)
			if failure != nil || !ok || len(content) > readgate.MaxShardBytes {
				return done, err
			}
			w.Content, w.ContentType, w.Condition = content, typeAfterImport(now.ContentType, content), readgate.Unchanged(now.Version, true)
			if c.Version, merged = now.Version, true; !slices.Contains(done.Merged, c.Shard) {
				done.Merged = append(done.Merged, c.Shard)
			}
		}
		if !merged {
			return done, err
		}
	}
}

// onlyOthersSince reports whether an author is known to have written none of the versions after a copy's.
func (o syncRoutes) onlyOthersSince(ctx context.Context, by author, c *Copy) (bool, error) {
	const most = 1024
	changes, err := o.LastChanges(ctx, c.Shard, most)
	for _, change := range changes {
		if change.Version <= c.Version || change.Session == by.session {
			return change.Version == c.Version, err
		}
	}
	return false, err
}
