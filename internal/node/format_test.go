package node_test

import (
	"archive/zip"
	"errors"
	"slices"
	"testing"

	"readgate/internal/node/nodetest"
)

// load replaces the disks with those in an archive.
func (s *stage) load(archive string) error {
	z, err := zip.OpenReader(archive)
	if err != nil {
		return err
	}
	return errors.Join(s.LoadDisks(z), z.Close())
}

func (s *stage) hasSetAside(node int) bool {
	_, err := s.Disks[node].Stat("/data/damaged")
	return err == nil
}

// The archives have the disks of three nodes, at commits 42a5c23 (format 6), 6f358d0 (format 5), 5c1d777 (format 4) and 6b01f96 (format 1), which lost power after this:
//
//	owner put plan LONG + put notes 1 key=k
//	owner append plan .2
//	stale get notes
//	fresh get plan
//	sleep 1m
//	owner put notes 2
//	late get notes
//
// From format 5 on, "wide" had also fetched the notes and 301 absent shards, so that it is stored in parts, and "lister" had listed all.
// In format 6, fetches of the notes had been taken back for a reset: once for "dropper", twice for "resetter", which
// made that its habit, and for "tail" after the last checkpoint.
// The disks in format 1 were then migrated by 3862369, where "fresh" got the plan again.
// Such a directory is in format 4, but still holds records as format 1 wrote them.
// From format 7 on, an archive also has tokens and backups, so it is tested in internal/cli/transfer.
func TestDisksInEveryFormatOpenWhole(t *testing.T) {
	for _, archive := range []string{"format6.zip", "format5.zip", "format4.zip", "format4-from-1.zip"} {
		t.Run(archive, func(t *testing.T) {
			play(t, nodetest.Options{Nodes: 3}, func(s *stage) {
				s.Crash(s.all()...)
				if err := s.load("testdata/" + archive); err != nil {
					s.t.Fatal(err)
				}
				s.restart(s.all()...)
				if i := slices.IndexFunc(s.all(), s.hasSetAside); i >= 0 {
					s.t.Fatalf("node %d took its files for damaged", i)
				}
				s.Run(`stale reads => notes:v1
					fresh reads             => plan:v2
					late reads              => notes:v3
					stale put other x       => stale_read notes:v1>v3
					owner put other x key=k => key_reused
					auditor get notes       => v3 2
					fresh put other x       => accepted v4`)
				if archive == "format6.zip" {
					s.Run(`dropper put other x  => stale_read notes:v0>v3
						resetter put other x => stale_read notes:v1>v3
						tail put other x     => stale_read notes:v1>v3`)
				}
				if archive == "format5.zip" || archive == "format6.zip" {
					s.Run(`wide put wide x     => stale_read notes:v1>v3
						lister put lister x => stale_read *>v4`)
				}
				s.Run("fresh append plan .3 => accepted v5")
				s.Crash(s.all()...)
				s.restart(s.all()...)
				for _, i := range s.all() {
					s.on(i, "auditor get plan => v5 LONG.2.3")
				}
			})
		})
	}
}
