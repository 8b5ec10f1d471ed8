package main

import (
	"context"
	"fmt"
	"net/http"

	"readgate"
	"readgate/internal/cli/admin"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A node keeps no record of a refusal, so it judges a proxy's late copy of a refused write anew.
// Commands therefore ask for a version, which never comes back, where they mean that a shard exists or is absent.

// maxPinnedTries is how often a command names a version, before it takes the shard for too busy.
const maxPinnedTries = 8

// maxPinnedUploads is the same for put --force, which sends its content each time.
const maxPinnedUploads = 2

// currentChange returns a shard's current version. One that was never written is deleted at version 0.
func currentChange(ctx context.Context, client *admin.Client, shard string) (operator.Change, error) {
	var history operator.History
	if err := client.Call(ctx, http.MethodGet, named(operator.HistoryPath, shard)+"&latest=true", nil, &history); err != nil && !hasCode(err, api.NotFound) {
		return operator.Change{}, err
	}
	if len(history.Versions) == 0 {
		return operator.Change{Deleted: true}, nil
	}
	return history.Versions[0], nil
}

// stillAt spells, as part of a query, the condition that a shard has not been written since a version.
func stillAt(version readgate.Position) string {
	if version == 0 {
		return ifAbsent + "&never-written=true"
	}
	return fmt.Sprint("&if-version=", version)
}

func errNoShard(shard string) error {
	return api.Problemf(api.NotFound, "There is no shard %q.", shard)
}

func errExists(shard string, version readgate.Position) error {
	return api.Problemf(readgate.PreconditionFailed, "The condition does not hold for %q, which is at version %d; read it again and decide afresh.", shard, version)
}

// pinRevert returns the condition to send for the one that a revert was given.
func pinRevert(ctx context.Context, client *admin.Client, shard, given string) (string, error) {
	if given != "" && given != ifAbsent {
		return given, nil
	}
	last, err := currentChange(ctx, client, shard)
	switch {
	case err != nil:
		return "", err
	case last.Version == 0:
		return "", errNoShard(shard)
	case given == ifAbsent && !last.Deleted:
		return "", errExists(shard, last.Version)
	}
	return stillAt(last.Version), nil
}

// writeIf has send make a write if a shard exists, or else if it is absent. Each call of send must use a new key.
func writeIf(ctx context.Context, client *admin.Client, shard string, exists bool, send func(condition string) error) error {
	bare := ifAbsent
	if exists {
		bare = ""
	}
	return writePinned(ctx, client, shard, bare, maxPinnedTries, send, func(last operator.Change) error {
		switch {
		case exists && last.Deleted:
			return errNoShard(shard)
		case !exists && !last.Deleted:
			return errExists(shard, last.Version)
		}
		return nil
	})
}

// purgeIf has send purge a shard that has been written, on the condition that the command was given.
func purgeIf(ctx context.Context, client *admin.Client, shard, given string, send func(condition string) error) error {
	if given != "" && given != ifAbsent {
		return send(given)
	}
	return writePinned(ctx, client, shard, given, maxPinnedTries, send, func(last operator.Change) error {
		switch {
		case last.Version == 0:
			return errNoShard(shard)
		case given == ifAbsent && !last.Deleted:
			return errExists(shard, last.Version)
		}
		return nil
	})
}

// writePinned has send make a write at the shard's current version, unless object refuses that. The bare condition is its last resort.
func writePinned(ctx context.Context, client *admin.Client, shard, bare string, tries int, send func(condition string) error, object func(operator.Change) error) error {
	isUnmet := func(err error) bool { return hasCode(err, readgate.PreconditionFailed) || hasCode(err, api.NotFound) }
	var tried readgate.Position
	var refusal error
	for range tries {
		last, err := currentChange(ctx, client, shard)
		if err == nil {
			err = object(last)
		}
		switch {
		case err != nil:
			return err
		case refusal != nil && last.Version == tried && tried != 0: // no write was the reason
			return refusal
		case refusal != nil && last.Version == tried:
			return send(bare)
		}
		if tried, refusal = last.Version, send(stillAt(last.Version)); !isUnmet(refusal) {
			return refusal
		}
	}
	// It must be possible to delete a shard that is written all the time.
	if refusal = send(bare); isUnmet(refusal) {
		return fmt.Errorf("%s keeps changing, and the write was refused. If a proxy has repeated it, a copy may still be applied: see readgate history", plain(shard))
	}
	return refusal
}
