package replica

import (
	"testing"

	"readgate/internal/net/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	wiretest.Fuzz(f,
		new(target), new(checkpoint), new(head),
		new(Revision), new(oldChain), new(folder), new(heldOutcome), new(namesQuery), new(namesPage), new(View),
		new(viewQuery), new(Head), new(headQuery), new(Content), new(contentQuery), new(historyQuery), new(history),
		new(hold), new(trimmed), new(SnapshotPage), new(snapshotQuery), new(SpentPage), new(spentQuery),
		new(cachedSession), new(deferred), new(chain), new(nodeNamesQuery), new(nodeNames), new(Lack), new(Supply),
	)
}
