package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"readgate"
)

// SecretPrefix starts every issued secret. It lets secret scanners find a
// leaked one, and a tokenless node tell one from an unrelated API key.
const SecretPrefix = "rg_"

// A Token is the public record of an issued secret.
type Token struct {
	ID     string    `json:"id"`
	Issued time.Time `json:"issued"`
	Grant
}

// A digest stands for a secret. Secrets are 130 random bits, so a plain hash
// is as good as a slow one, and looking one up leaks nothing through timing.
type digest = [sha256.Size]byte

type entry struct {
	Token
	SHA256 []byte `json:"sha256"`
}

func newEntry(grant Grant) (e entry, secret string) {
	secret = SecretPrefix + rand.Text()
	sum := sha256.Sum256([]byte(secret))
	token := Token{ID: strings.ToLower(rand.Text()[:12]), Issued: time.Now().UTC().Truncate(time.Second), Grant: grant}
	return entry{Token: token, SHA256: sum[:]}, secret
}

const tableFormat = 1

// A table is the content of the tokens' system shard.
type table struct {
	Format  int     `json:"format"`
	Entries []entry `json:"tokens"`
}

func decodeTable(doc readgate.Document) (*table, error) {
	t := &table{Format: tableFormat}
	if !doc.Exists {
		return t, nil
	}
	if err := json.Unmarshal(doc.Content, t); err != nil {
		return nil, fmt.Errorf("decoding the token table: %w", err)
	}
	if t.Format != tableFormat {
		return nil, fmt.Errorf("the token table has format %d, and this build reads format %d", t.Format, tableFormat)
	}
	for _, e := range t.Entries {
		if len(e.SHA256) != sha256.Size {
			return nil, fmt.Errorf("token %q has a malformed hash", e.ID)
		}
	}
	return t, nil
}

// grantsIn returns what each token in a version of the table allows.
func grantsIn(doc readgate.Document) (map[digest]*Grant, error) {
	t, err := decodeTable(doc)
	if err != nil {
		return nil, err
	}
	grants := make(map[digest]*Grant, len(t.Entries))
	for _, e := range t.Entries {
		grants[digest(e.SHA256)] = &e.Grant
	}
	return grants, nil
}
