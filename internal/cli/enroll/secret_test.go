package enroll

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

func TestOnlyOneOfSeveralSecretsIsSavedInADirectory(t *testing.T) {
	for range 10 {
		dir := t.TempDir()
		var runs sync.WaitGroup
		var saved atomic.Int32
		for _, token := range []string{"a", "b", "c", "d"} {
			runs.Go(func() {
				err := (&Secret{Version: secretVersion, AdminToken: token}).SaveIn(dir)
				if err == nil {
					saved.Add(1)
				} else if !errors.Is(err, ErrOccupied) {
					t.Error(err)
				}
			})
		}
		runs.Wait()
		secret, err := ReadSecret(filepath.Join(dir, SecretName))
		token, _ := os.ReadFile(filepath.Join(dir, AdminTokenName))
		if left, _ := os.ReadDir(dir); err != nil || saved.Load() != 1 || string(token) != secret.AdminToken+"\n" || len(left) != 2 {
			t.Fatalf("%d were saved, with the token %q, in %v: %v", saved.Load(), token, left, err)
		}
		if (&Secret{AdminToken: "another"}).CompleteIn(dir) == nil {
			t.Fatal("another secret's token passes for its own")
		}
	}
}
