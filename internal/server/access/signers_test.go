package access_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/sigv4"
	"readgate/internal/verify/knownbug"
)

func TestWhatANodeStoresCannotSign(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{})
		_, secret := issue(t, storesOf(c)[0], "a")
		stored, _, err := c.Nodes[0].Gateway().Latest(t.Context(), readgate.SignersShard)
		if err != nil {
			t.Fatal(err)
		}
		root := sigv4.RootOf(secret)
		knownbug.Open(t, "disk-can-sign-s3-requests", !bytes.Contains(stored.Content, root[0][:]), "a shard has the token's root in the clear")
	})
}
