package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const keptFile = "kept.json"

// Kept returns what the last run had in Keep. Format 5 kept nothing, so
// for a directory of that it returns the last command of a node, if there is one.
func (c *Cluster) Kept() (arguments []string, err error) {
	if found, err := c.readJSON(keptFile, &arguments); found || err != nil {
		return arguments, err
	}
	var listed struct{ Nodes []Node }
	if _, err := c.readJSON(clusterFile, &listed); err != nil || len(listed.Nodes) == 0 {
		return nil, err
	}
	return listed.Nodes[0].Command, nil
}

func (c *Cluster) readJSON(name string, into any) (found bool, err error) {
	path := filepath.Join(c.Dir, name)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return true, nil
}
