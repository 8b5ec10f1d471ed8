package gateway_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/core/cluster"
	"readgate/internal/node/nodetest"
)

func newPartsReader(t *testing.T) reader {
	c := nodetest.Start(t, nodetest.Options{Found: func(s *cluster.Settings) { s.Rules.Parts = "*" }})
	return reader{c.Nodes[0].Gateway(), t, c.Script()}
}

func TestATakeThatOverfillsItsBoardErasesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newPartsReader(t)
		r.put("board", "open\n"+strings.Repeat("x", readgate.MaxShardBytes-10))
		r.script.Run(`ann takeline board open taken-by-ann key=a => too_large
			ann put board gone => unread_target board`)
	})
}

func TestACorrectedTakeEndsItsRefusalsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newPartsReader(t).script.Run(`ann put board open:open1\nopen:open2\n => accepted v1
			bob takeline board open bob key=a      => edit_mismatch
			bob takeline board open:open bob key=b => accepted v2 bob1
			cat takeline board open:open cat key=a => accepted v3 cat2
			bob put notes busy                     => accepted v4`)
	})
}
