package operator

import (
	"testing"

	"readgate/internal/core/record"
	"readgate/internal/verify/knownbug"
)

func TestTwinCommitsOfTwoCopiesHaveDifferentAnchors(t *testing.T) {
	var original record.Commit
	original.Position, original.Session, original.Writes = 7, "ann", []record.Write{{Shard: "plan"}}
	twin := original
	twin.Writes = []record.Write{{Shard: "budget"}}
	knownbug.Open(t, "twin-commit-passes-copy", anchorOf(original) != anchorOf(twin), "both have %v", anchorOf(twin))
}
