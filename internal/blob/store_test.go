package blob

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"readgate"
)

const testDir = "node/blobs"

func open(t *testing.T, fs vfs.FS, segmentBytes int64) *Store {
	t.Helper()
	s, err := Open(Options{FS: fs, Dir: testDir, SegmentBytes: segmentBytes, Fatal: func(err error) { t.Error(err) }})
	check(t, err)
	t.Cleanup(func() { check(t, s.Close()) })
	return s
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testID(n int) ID {
	return ID{Shard: readgate.ID{byte(n)}, Born: time.Duration(-n), Nonce: uint64(n)}
}

// body returns the bytes that an ID stands for.
func body(id ID) []byte {
	data := make([]byte, id.Nonce*7919%3000)
	_, _ = rand.NewChaCha8([32]byte{byte(id.Nonce), byte(id.Nonce >> 8)}).Read(data)
	return data
}

func start(s *Store, id ID, data []byte) <-chan error {
	done := make(chan error, 1)
	s.Put(id, data, func(err error) { done <- err })
	return done
}

// put stores the blobs numbered from up to to.
func put(t *testing.T, s *Store, from, to int) {
	t.Helper()
	var answers []<-chan error
	for n := from; n < to; n++ {
		answers = append(answers, start(s, testID(n), body(testID(n))))
	}
	for _, done := range answers {
		check(t, <-done)
	}
}

// holds reports whether s has the blob. Wrong bytes fail the test.
func holds(t *testing.T, s *Store, id ID) bool {
	t.Helper()
	got, err := s.Get(id)
	if errors.Is(err, ErrNotFound) {
		return false
	}
	if err != nil || !bytes.Equal(got, body(id)) {
		t.Errorf("blob %d: wrong bytes or %v", id.Nonce, err)
	}
	return true
}

func TestAcknowledgedBlobsSurvivePowerLossUnderChurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(1, 1))
		fs := vfs.NewCrashableMem()
		var live []ID
		for n := 0; n < 3000; {
			s := open(t, fs, 16<<10)
			for _, id := range live {
				if !holds(t, s, id) {
					t.Fatalf("blob %d is lost", id.Nonce)
				}
			}
			for range 30 {
				put(t, s, n, n+5)
				for range 5 {
					live = append(live, testID(n))
					n++
				}
				for len(live) > 100 {
					i := rng.IntN(len(live))
					s.Delete(live[i])
					live = append(live[:i], live[i+1:]...)
				}
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rng})
		}
	})
}
