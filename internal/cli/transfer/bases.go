package transfer

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"readgate/internal/storage/durable"
)

// BasesFile is the name of the file in which a directory keeps its Bases. No file of this name is imported.
const BasesFile = ".readgate-versions"

// SyncFolder is the name of the folder in which readgate sync keeps what it knows of a directory. It is never imported either.
const SyncFolder = ".readgate-sync"

// isRecord reports whether a name is one of those, or the draft of a BasesFile, which a command that is killed may leave.
func isRecord(name string) bool {
	return name == BasesFile || name == SyncFolder || strings.TrimRight(name, "0123456789") == "."+BasesFile
}

// Bases says which version of each shard a directory's file was made from: the one that was
// exported, or last imported. An import replaces only that version, so it erases nobody's work.
//
// A version is named by the SHA-256 of its content. Its number would mean something else in another cluster, or after a restore.
type Bases map[string][]byte

const basesFormat = 1

// storedBases is the JSON of a BasesFile.
type storedBases struct {
	Format int   `json:"format"`
	Shards Bases `json:"sha256"`
}

// ReadBases returns the bases in a file, or none if the file does not exist.
func ReadBases(path string) (Bases, error) {
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Bases{}, nil
	}
	var stored storedBases
	if err == nil && (json.Unmarshal(encoded, &stored) != nil || stored.Format != basesFormat || stored.Shards == nil) {
		err = fmt.Errorf("%s is not a record of versions that this readgate can read: delete it, and the import will replace no shard without --force", path)
	}
	return stored.Shards, err
}

// Write puts the bases in a file durably, whole or not at all.
func (b Bases) Write(path string) error {
	encoded, _ := json.MarshalIndent(storedBases{basesFormat, b}, "", " ") // strings and bytes always encode
	return durable.WriteFile(path, append(encoded, '\n'), 0o666)
}

func baseOf(content []byte) []byte {
	sum := sha256.Sum256(content)
	return sum[:]
}
