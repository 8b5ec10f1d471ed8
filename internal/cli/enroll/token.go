package enroll

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"readgate/internal/base/textfile"
)

// A rotation replaces the admin token in its second step, and retires the old one after its last. A run that
// fails in between may have overwritten the operator's only copy, so each node keeps those that it has replaced.
// That file is written first, so the node never lacks a token under which its data has been sealed.

const replacedSuffix = ".replaced"

// ReplacedTokens returns the admin tokens that rotations have taken from the node.
func (k *Keyring) ReplacedTokens() ([]string, error) { return ReplacedTokens(k.adminTokenFile) }

// ReplacedTokens returns the tokens that a file has had before its present one.
func ReplacedTokens(adminTokenFile string) ([]string, error) {
	if adminTokenFile == "" {
		return nil, nil
	}
	return readTokens(adminTokenFile + replacedSuffix)
}

func (k *Keyring) replaceAdminToken(token string) error {
	if k.adminTokenFile == "" {
		return nil
	}
	present, err := readTokens(k.adminTokenFile)
	replaced, replacedErr := k.ReplacedTokens()
	if err := errors.Join(err, replacedErr); err != nil {
		return err
	}
	if len(present) > 0 && present[0] != token && !slices.Contains(replaced, present[0]) {
		if err := writePrivate(k.adminTokenFile+replacedSuffix, []byte(strings.Join(append(replaced, present[0]), "\n")+"\n")); err != nil {
			return err
		}
	}
	return saveAdminToken(k.adminTokenFile, token)
}

// readTokens reads a file with a token on each line. There may be no such file.
func readTokens(file string) (tokens []string, err error) {
	text, err := textfile.Read(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(string(text)) {
		if token := strings.TrimSpace(line); token != "" {
			tokens = append(tokens, token)
		}
	}
	return tokens, err
}

func saveAdminToken(file, token string) error {
	if file == "" {
		return nil
	}
	return writePrivate(file, []byte(token+"\n"))
}
