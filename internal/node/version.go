package node

import (
	"context"
	"errors"
	"fmt"

	"readgate/internal/core/cluster"
)

// A node speaks a later version only once a committed map has it, or a peer speaks it. It first puts that version in
// its label, and then in every frame. So bytes of a version are only ever in processes that can read them, and in
// directories that earlier builds refuse. That holds whichever builds run, and however old a node's disk is.

// ErrTooOld stops a node whose cluster has been finalized at a version that its build cannot speak.
var ErrTooOld = errors.New("this build of Readgate is too old")

// A speaker keeps the version that a node speaks. It implements rpc.Speaker.
type speaker struct {
	cfg       *Config
	directory *cluster.Directory
	fail      func(error)
	labelling chan struct{} // a lock that is held while the disk is waited for
}

func (s *speaker) Speaks() uint8 { return uint8(s.directory.Version()) }

func (s *speaker) CatchUp(peer string, version uint8) bool {
	return s.moveTo(cluster.Version(version), "the node at "+peer)
}

// followMap runs until ctx ends.
func (s *speaker) followMap(ctx context.Context) {
	for {
		changed := s.directory.Changed()
		if m := s.directory.Map(); m != nil {
			s.moveTo(m.Version, "the log")
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// moveTo has the node speak a version that the cluster has reached, or else fails the node.
func (s *speaker) moveTo(version cluster.Version, witness string) bool {
	s.labelling <- struct{}{}
	defer func() { <-s.labelling }()
	if version <= s.directory.Version() {
		return true
	}
	if version > s.cfg.Version {
		//sim:probe old build stopped
		s.fail(fmt.Errorf("%w: it speaks versions up to %d, and %s says that the upgrade to version %d has been finalized; "+
			"start the node with the later build, on the same directory", ErrTooOld, s.cfg.Version, witness, version))
		return false
	}
	//sim:plant speaks-before-label insert s.directory.Speak(version)
	if err := labelOf(version, s.cfg.ClusterID, s.cfg.ID).write(s.cfg.FS, s.cfg.Dir); err != nil {
		s.fail(err)
		return false
	}
	s.directory.Speak(version)
	s.cfg.Logger.Info("the upgrade has been finalized, so earlier builds now refuse this directory", "speaks", version)
	return true
}
