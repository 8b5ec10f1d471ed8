package operator

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"readgate"
	"readgate/internal/base/parallel"
	"readgate/internal/server/adminapi"
)

type bases struct{ *routes }

// nameBases says what the change of each route rests on. One that is left out is refused whenever it has been held up.
func nameBases(o *routes) {
	o.server.LostTouchSince, o.server.LogTime = o.Directory.LostTouchSince, o.Sequencer.LogTime
	o.server.RestsOn(adminapi.Basis{Changed: bases{o}.shardChanged, Overtaken: bases{o}.shardOvertaken},
		"PUT "+ShardPath, "DELETE "+ShardPath, "POST "+RevertPath, "DELETE "+ErasePath)
	cluster := adminapi.Basis{Changed: bases{o}.clusterChanged, ChangedSince: o.Directory.OrderedSince}
	o.server.RestsOn(cluster, "DELETE "+QuarantinePath, "PUT "+LeadPath, "DELETE "+VersionsPath, "POST "+FinalizePath, adminapi.RemovalPattern)
	cluster.OvertakenSince = o.Directory.OrderedSince // for those that a later command can take back
	o.server.RestsOn(cluster, "PATCH "+SettingsPath, "PUT "+DrainPath, "DELETE "+DrainPath)
	// Those with a list of shards check their date once they have read it.
	o.server.RestsOn(adminapi.Basis{Changed: adminapi.Named},
		"DELETE "+SessionPath, // which ends no read that came after its first byte
		"POST "+UndoPath, "PUT "+UndoPath, "POST "+PurgePath, "POST "+ImportPath, "POST "+SyncFetchPath, "POST "+SyncCommitPath,
		"POST "+BeginPath, "POST "+RestorePath, "POST "+SumsPath, "POST "+OpenPath, "POST "+LineagePath, "POST "+ReportPath)
	o.server.RestsOn(adminapi.Basis{WithoutBarrier: true, Changed: adminapi.Named}, "POST "+FoundPath) // which happens once
	// These are an operator's word on disks that no node can see.
	o.server.RestsOn(adminapi.Basis{WithoutBarrier: true}, "POST "+VouchPath, "DELETE "+LostBundlesPath)
}

// shardChanged reports whether a request's shard has been written since, unless the request names its version.
func (o bases) shardChanged(r *http.Request, since adminapi.Date) (bool, error) {
	if version, _ := parseVersion(r.URL.Query().Get("if-version")); version != 0 {
		return false, nil
	}
	last, err := o.LastChanges(r.Context(), r.URL.Query().Get("name"), 1)
	return len(last) > 0 && last[0].Version > since.Position, err
}

func (o bases) clusterChanged(r *http.Request, since adminapi.Date) (bool, error) {
	_, err := o.Settings(r.Context()) // which brings the node's map up to them
	return o.Directory.OrderedSince(since.Time), err
}

// shardOvertaken reports whether an operator has written a request's shard since. If the request names
// a version, only those up to that count: its command may have found it too late, and any later one fails its condition.
func (o bases) shardOvertaken(r *http.Request, since adminapi.Date) (bool, error) {
	named, _ := parseVersion(r.URL.Query().Get("if-version"))
	return o.operatorWrote(r.Context(), r.URL.Query().Get("name"), since.Position, cmp.Or(named, math.MaxInt64))
}

// operatorWrote reports whether one of a shard's kept versions after a position, and up to another, is no agent's.
func (o bases) operatorWrote(ctx context.Context, shard string, after, upTo readgate.Position) (bool, error) {
	for limit := 16; upTo > after; limit *= 32 {
		changes, err := o.changesAfter(ctx, shard, after, limit)
		wrote := slices.ContainsFunc(changes, func(c Change) bool { return c.Version <= upTo && readgate.IsSystemSession(c.session) })
		if wrote || len(changes) < limit {
			return wrote, err
		}
	}
	return false, nil
}

// writtenAfter returns those of some shards whose last change came after a position, unless that was by a session.
func (o bases) writtenAfter(ctx context.Context, shards []string, at readgate.Position, unless string) (written []string, _ error) {
	var mu sync.Mutex
	err := parallel.Each(shards, func(shard string) error {
		last, err := o.changesAfter(ctx, shard, at, 1)
		if len(last) > 0 && last[0].session != unless {
			mu.Lock()
			defer mu.Unlock()
			written = append(written, shard)
		}
		return err
	})
	return written, err
}

// anyOf reports whether test holds for one of some shards.
func anyOf(shards []string, test func(string) (bool, error)) (bool, error) {
	var found atomic.Bool
	err := parallel.Each(shards, func(shard string) error {
		holds, err := test(shard)
		if holds {
			found.Store(true)
		}
		return err
	})
	return found.Load(), err
}
