package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"readgate"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

// checkOneAgent refuses a name that has matched sessions of several epochs. Those are different agents.
func checkOneAgent(name string, matched map[string]bool) error {
	if len(matched) < 2 || strings.HasSuffix(name, "/*") {
		return nil
	}
	return fmt.Errorf("nothing was changed, because agents of %d epochs have used that name since then: give --session one of %q", len(matched), slices.Sorted(maps.Keys(matched)))
}

// checkEpochsCovered fails if a page is from a node of version 7, which may have looked for a session in the wrong epoch.
func checkEpochsCovered(ctx context.Context, nodes *roamer, session string, page *operator.Changes) error {
	if page.AllEpochs || !strings.Contains(session, "/") || readgate.EpochOf(session) != 0 {
		return nil
	}
	var list httpapi.EpochList
	if err := nodes.call(ctx, http.MethodGet, epochsPath, &list); err != nil {
		return err
	}
	if len(list.Epochs) == 1 && list.Epochs[0].Number == 0 && readgate.WithoutFirstEpoch(session) == session {
		return nil
	}
	return errors.New("the node that answered cannot look for a session in every epoch: give --url a node that has been upgraded")
}
