package operator

import (
	"net/http"
	"sync/atomic"

	"readgate/internal/base/parallel"
	"readgate/internal/server/adminapi"
)

type bases struct{ *routes }

// nameBases says what the change of each route rests on. One that is left out is refused whenever it has been held up.
func nameBases(o *routes) {
	o.server.LostTouchSince = o.Directory.LostTouchSince
	o.server.RestsOn(adminapi.Basis{Changed: bases{o}.shardChanged},
		"PUT "+ShardPath, "DELETE "+ShardPath, "POST "+RevertPath, "DELETE "+ErasePath)
	o.server.RestsOn(adminapi.Basis{Changed: bases{o}.clusterChanged, ChangedSince: o.Directory.OrderedSince},
		"PATCH "+SettingsPath, "DELETE "+QuarantinePath, "PUT "+DrainPath, "DELETE "+DrainPath, "PUT "+LeadPath,
		"DELETE "+VersionsPath, "POST "+FinalizePath, adminapi.RemovalPattern)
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

// checkDateOf refuses a request that has been held up while one of some shards has been written, other than by a session of its own.
func checkDateOf(o *routes, r *http.Request, own string, shards []string) error {
	return adminapi.CheckDate(r, func(_ *http.Request, since adminapi.Date) (bool, error) {
		var changed atomic.Bool
		err := parallel.Each(shards, func(shard string) error {
			last, err := o.LastChanges(r.Context(), shard, 1)
			if len(last) > 0 && last[0].Version > since.Position && last[0].Session != own {
				changed.Store(true)
			}
			return err
		})
		return changed.Load(), err
	})
}
