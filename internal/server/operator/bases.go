package operator

import (
	"net/http"

	"readgate/internal/server/adminapi"
)

type bases struct{ *routes }

// nameBases says what the change of each route rests on. One that is left out is refused whenever it has been held up.
func nameBases(o *routes) {
	o.server.RestsOn(adminapi.Basis{Changed: bases{o}.shardChanged},
		"PUT "+ShardPath, "DELETE "+ShardPath, "POST "+RevertPath, "DELETE "+ErasePath)
	o.server.RestsOn(adminapi.Basis{Changed: bases{o}.clusterChanged, ChangedSince: o.Directory.OrderedSince},
		"PATCH "+SettingsPath, "DELETE "+QuarantinePath, "PUT "+DrainPath, "DELETE "+DrainPath, "PUT "+LeadPath,
		"DELETE "+VersionsPath, "POST "+FinalizePath, adminapi.RemovalPattern)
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
