package transfer

import (
	"os"
	"path/filepath"
	"testing"

	"readgate/internal/storage/durable"
)

func TestADraftOfTheVersionsIsNoShardAndAUsersFileIs(t *testing.T) {
	var draft string
	err := durable.Stream(filepath.Join(t.TempDir(), BasesFile), func(f *os.File) error {
		draft = filepath.Base(f.Name())
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{BasesFile: true, draft: true, BasesFile + "2": false} {
		if isRecord(name) != want {
			t.Errorf("%s is passed over: %t, want %t", name, !want, want)
		}
	}
}
