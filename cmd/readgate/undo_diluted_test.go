package main

import (
	"fmt"
	"strings"
	"testing"

	"readgate/internal/verify/knownbug"
)

// pasteOnOneLine has the session write notes in its status, cut a task from there, and paste that without its line breaks. It returns the cut.
func pasteOnOneLine(t *testing.T) (since string) {
	const task = "Renew the certificate of the payment\ngateway before Friday noon, and tell\nthe people on call when it is done."
	for i := range 8 {
		act(t, "rogue", "PUT", "status", strings.ReplaceAll("a# b# c# d# e# f# g# h# i# j# k# l#", "#", fmt.Sprint(i)))
	}
	reportSteps(t, 2)
	resetRogue(t)
	act(t, "bob", "PUT", "status", task)
	since = act(t, "rogue", "PUT", "status", "idle")
	commitAs(t, "rogue", fmt.Sprintf(`{"shard": "todo", "content": %q}`, strings.ReplaceAll(task, "\n", " ")), "status")
	return since
}

func TestVersionsThatAHistoryDoesNotListHideNoLaterCut(t *testing.T) {
	serveInMemory(t, nil)
	since := pasteOnOneLine(t)
	typeIn(t, "", "moved from status, which is left\n.*Reverted 0 shards", "revert", "--session", "rogue", "--since", since, "--url", withShortReach(t, "0"))
}

func TestListedVersionsHideNoLaterCut(t *testing.T) {
	serveInMemory(t, nil)
	said := typeIn(t, "", "Reverted", "revert", "--session", "rogue", "--since", pasteOnOneLine(t))
	knownbug.Open(t, "old-versions-dilute-cut", strings.Contains(said, "Reverted 0 shards"), "the revert said: %s", said)
}
