package blob

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlySoManySegmentsStayOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobs = maxOpenFiles + 100
		var opened atomic.Int64
		fs := counting{vfs.NewMem(), &opened}
		s := open(t, fs, 1) // a segment for each
		put(t, s, 0, blobs)
		for range 2 {
			for n := range blobs {
				if !holds(t, s, testID(n)) {
					t.Fatalf("blob %d is lost", n)
				}
			}
			if synctest.Wait(); opened.Load() > maxOpenFiles {
				t.Errorf("%d files are open", opened.Load())
			}
			if check(t, s.Close()); opened.Load() != 0 {
				t.Errorf("%d files were left open", opened.Load())
			}
			s = open(t, fs, 1)
		}
	})
}

// counting counts the files that are open for reading.
type counting struct {
	vfs.FS
	open *atomic.Int64
}

type counted struct {
	vfs.File
	open *atomic.Int64
}

func (c counting) count(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	c.open.Add(1)
	return counted{f, c.open}, nil
}

func (c counting) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return c.count(c.FS.Open(name, opts...))
}

func (c counting) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return c.count(c.FS.OpenReadWrite(name, category, opts...))
}

func (c counted) Close() error {
	c.open.Add(-1)
	return c.File.Close()
}

func TestGetEachVisitsWhatIsStored(t *testing.T) {
	s := open(t, vfs.NewMem(), 16<<10)
	put(t, s, 0, 50)
	seen := map[ID]int{}
	check(t, s.GetEach([]ID{testID(49), testID(50), testID(0), testID(7)}, func(id ID, data []byte) {
		if seen[id]++; !bytes.Equal(data, body(id)) {
			t.Errorf("blob %d has wrong bytes", id.Nonce)
		}
	}))
	if len(seen) != 3 || seen[testID(49)]*seen[testID(0)]*seen[testID(7)] != 1 {
		t.Errorf("it visited %v", seen)
	}
}

func TestAWalkMissesNoBlobThatIsCompactedMeanwhileAndClaimsStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blobs, keptOneIn = 400, 8
		s := open(t, vfs.NewMem(), 16<<10)
		put(t, s, 0, blobs)
		for n := 0; n < blobs; n += keptOneIn {
			s.Claim(testID(n), MaxClaim)
		}
		ids, at := s.List(0)
		for n := range blobs {
			if n%keptOneIn != 0 {
				s.Delete(testID(n))
			}
		}
		listed := map[ID]bool{}
		for ; at != 0; ids, at = s.List(at) {
			for _, id := range ids {
				listed[id] = true
			}
			time.Sleep(2 * syncInterval)
		}
		time.Sleep(time.Minute)
		for n := 0; n < blobs; n += keptOneIn {
			if claim, _ := s.ClaimOf(testID(n)); !listed[testID(n)] || claim != MaxClaim || !holds(t, s, testID(n)) {
				t.Errorf("blob %d was listed: %v; its claim is %d", n, listed[testID(n)], claim)
			}
		}
	})
}
