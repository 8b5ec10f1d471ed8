package node

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/storage/raftlog"
)

// A seal tells a node's directory from a copy of its files, which may be old. It has the times at which two files were
// born, and no tool can give those to a copy. One is the log's tally, which every write changes, so that a tool which
// skips equal files copies it too. The other is the seal itself, which each start and stop makes anew, so that an old one
// which is written over it names another file. A snapshot of a whole volume keeps both.
type seal struct {
	Births [2]string `json:"births"`
	// The node ran here.
	Dir     string `json:"dir"`
	Address string `json:"address"`
}

const sealFile = "seal" // beside the log, and so set aside with it

func (n *Node) besideLog(name string) string { return n.cfg.FS.PathJoin(n.cfg.Dir, logDir, name) }

// sealFor returns what the file at a path has if it is this directory's seal.
func (n *Node) sealFor(path string) seal {
	return seal{[2]string{n.cfg.Birth(path), n.cfg.Birth(n.besideLog(raftlog.TallyFile))}, n.cfg.givenDir, n.cfg.Address}
}

// checkSeal has the log doubted if it is a copy's. It comes before the node makes any promise.
func (n *Node) checkSeal() error {
	path := n.besideLog(sealFile)
	if n.cfg.Birth == nil || isAbsent(n.cfg.FS, path) {
		return n.renewSeal()
	}
	var (
		text  bytes.Buffer
		found seal
	)
	if readInto(&text, n.cfg.FS, path) != nil || json.Unmarshal(text.Bytes(), &found) != nil {
		found = seal{Dir: n.cfg.givenDir} // a damaged one proves nothing
	}
	// A cluster on one host that is copied to another path and other ports is a second cluster, and stands in for nothing.
	own := n.sealFor(path)
	second := n.cfg.OneHost && found.Dir != own.Dir && found.Address != own.Address
	if found.Births != own.Births && !second {
		n.log.Doubt()
		n.cfg.Logger.Warn("this directory is a copy, and may be older than the one that the node last ran on")
	}
	return n.renewSeal()
}

func (n *Node) maySeal() bool { return !n.log.Doubted() }

func (n *Node) renewSeal() error {
	if n.cfg.Birth == nil || !n.maySeal() {
		return nil
	}
	var made seal
	err := writeFileFor(n.cfg.FS, n.besideLog(""), sealFile, func(path string) []byte {
		made = n.sealFor(path)
		encoded, _ := json.Marshal(made) // strings always encode
		return encoded
	})
	if path := n.besideLog(sealFile); err == nil && (made.Births[0] == "" || made != n.sealFor(path)) {
		err = n.cfg.FS.Remove(path) // this file system keeps no such times
	}
	n.sealed = err == nil
	return err
}

// sealOnceAllowed makes the seal that the start could not.
func (n *Node) sealOnceAllowed(ctx context.Context) {
	for n.cfg.Birth != nil && !n.sealed && wait.For(ctx, 100*time.Millisecond) {
		if err := n.renewSeal(); err != nil {
			n.fail(err)
			return
		}
	}
}
