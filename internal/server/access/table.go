package access

import (
	"container/list"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"readgate"
)

// SecretPrefix starts every issued secret. It lets secret scanners find a
// leaked one, and a tokenless node tell one from an unrelated API key.
const SecretPrefix = "rg_"

// secretForm matches what newEntry makes, and a first admin token that a command has made.
var secretForm = regexp.MustCompile(SecretPrefix + "[A-Z2-7]{26,}")

// jwtForm has two JSON objects in base64, each with a quote or white space after its brace, and a signature.
var jwtForm = regexp.MustCompile(`(?:e(?:y[AIJ]|w[0ko])[\w-]{8,}\.){2}[\w-]+`)

// Redact hides the secrets in a text for a log. People put them where a name or an ID belongs.
func Redact(text string) string {
	return jwtForm.ReplaceAllLiteralString(secretForm.ReplaceAllLiteralString(text, SecretPrefix+"[hidden]"), "ey[hidden]")
}

// HasSecret reports whether a name has a token's form in it. Store.Betrays says whether that is one.
func HasSecret(name string) bool {
	return strings.Contains(name, SecretPrefix) && secretForm.MatchString(name) || jwtsIn(name) != nil
}

// A Token is the public record of an issued secret.
type Token struct {
	ID     string    `json:"id"`
	Issued time.Time `json:"issued"`
	// Suspended is set from a restore until an operator resumes the token, since it may have been revoked after the backup.
	Suspended bool `json:"suspended,omitempty"`
	Grant
	// Trust is set if the token stands for another issuer's JWTs.
	Trust *Trust `json:"trust,omitempty"`
}

// A digest stands for a secret. Secrets are 130 random bits, so a plain hash
// is as good as a slow one, and looking one up leaks nothing through timing.
type digest = [sha256.Size]byte

type entry struct {
	Token
	SHA256 []byte `json:"sha256"`
	// Keys is the JWKS of a trusted issuer.
	Keys json.RawMessage `json:"keys,omitempty"`
}

func newEntry(grant Grant) (e entry, secret string) {
	secret = SecretPrefix + rand.Text()
	sum := sha256.Sum256([]byte(secret))
	token := Token{ID: strings.ToLower(rand.Text()[:12]), Issued: time.Now().UTC().Truncate(time.Second), Grant: grant}
	return entry{Token: token, SHA256: sum[:]}, secret
}

const tableFormat = 1

var tableShard = readgate.TokensShard

// A table is the content of the tokens' system shard.
type table struct {
	Format  int     `json:"format"`
	Entries []entry `json:"tokens,omitempty"`
	// Retired has the hashes of first admin tokens that no node may honour again.
	Retired [][]byte `json:"retired,omitempty"`
	Epochs  epochs   `json:"epochs,omitzero"`
	// Register is nil in a table of version 7, or if it has outgrown its room.
	Register *register `json:"register,omitempty"`
	// Edition says which of two copies is later. It is 0 in a table of version 7.
	Edition readgate.Position `json:"edition,omitempty"`
	// Audiences has those of every trust that has been given since version 10. A JWT for one is refused once its trust has ended, and never ignored.
	Audiences []audience `json:"audiences,omitempty"`
	// Ordered is the last version, since version 10, that gave or ended a trust or retired an epoch; see overtaken.go.
	Ordered readgate.Position `json:"ordered,omitempty"`
}

// A storedTable keeps the suspended tokens in a list of their own. Its key is
// as long as the other's, so a table that is full still fits once it is suspended.
type storedTable struct {
	table
	Suspended []entry `json:"paused,omitempty"`
}

func (t *table) encode() ([]byte, error) {
	stored := storedTable{table: table{Format: t.Format, Retired: t.Retired, Epochs: t.Epochs, Register: t.Register, Edition: t.Edition, Audiences: t.Audiences, Ordered: t.Ordered}}
	for _, e := range t.Entries {
		list := &stored.Entries
		if e.Suspended {
			list, e.Suspended = &stored.Suspended, false
		}
		*list = append(*list, e)
	}
	return json.Marshal(stored)
}

func decodeTable(doc readgate.Document) (*table, error) {
	stored := storedTable{table: table{Format: tableFormat}}
	t := &stored.table
	if !doc.Exists {
		return t, nil
	}
	if err := json.Unmarshal(doc.Content, &stored); err != nil {
		return nil, fmt.Errorf("decoding the token table: %w", err)
	}
	if t.Format != tableFormat {
		return nil, fmt.Errorf("the token table has format %d, and this build reads format %d", t.Format, tableFormat)
	}
	for _, e := range stored.Suspended {
		e.Suspended = true
		t.Entries = append(t.Entries, e)
	}
	for _, e := range t.Entries {
		if len(e.SHA256) != sha256.Size {
			return nil, fmt.Errorf("token %q has a malformed hash", e.ID)
		}
	}
	if slices.ContainsFunc(t.Retired, func(sum []byte) bool { return len(sum) != sha256.Size }) {
		return nil, errors.New("a retired token has a malformed hash")
	}
	return t, nil
}

// An index says what a version of the table makes of each secret.
type index struct {
	grants, suspended map[digest]*Grant // each token is in one of these
	retired           map[digest]bool
	audiences         []audience // see table
	epochs            epochs
	edition           readgate.Position
	trusts            []*trusted // oldest first
	trustsSum         digest     // changes with any of them
}

func (s *Store) indexOf(doc readgate.Document) (index, error) {
	t, err := decodeTable(doc)
	if err != nil {
		return index{}, err
	}
	x := index{grants: make(map[digest]*Grant, len(t.Entries)), suspended: map[digest]*Grant{}, retired: map[digest]bool{}, audiences: t.Audiences, epochs: t.Epochs, edition: t.Edition}
	for _, e := range t.Entries {
		if e.Trust != nil {
			t := &trusted{entry: e, checking: lanes{open: map[string]*list.List{}}}
			if err := json.Unmarshal(e.Keys, &t.keys); err != nil {
				return index{}, fmt.Errorf("token %q has malformed keys: %w", e.ID, err)
			}
			x.trusts, x.trustsSum = append(x.trusts, t), sha256.Sum256(fmt.Append(x.trustsSum[:], e.ID, e.Suspended, string(e.Keys)))
		}
		if e.Suspended {
			x.suspended[digest(e.SHA256)] = &e.Grant
		} else {
			e.source = source{s, digest(e.SHA256)}
			x.grants[digest(e.SHA256)] = &e.Grant
		}
	}
	for _, sum := range t.Retired {
		x.retired[digest(sum)] = true
	}
	slices.SortStableFunc(x.trusts, func(a, b *trusted) int { return a.Issued.Compare(b.Issued) }) // the table has them as they were resumed
	return x, nil
}

// lookUp returns what an issued token allows.
func (x *index) lookUp(sum digest, now time.Time) (*Grant, error) {
	grant := x.grants[sum]
	switch {
	case grant == nil && x.suspended[sum] != nil:
		return nil, ErrSuspendedToken
	case grant == nil:
		return nil, ErrUnknownToken
	case grant.Expired(now):
		return nil, ErrExpiredToken
	}
	return grant, nil
}

// SuspendTokens suspends every token in the table, if that is among the writes of a restore.
// A backup cannot say which of its tokens were revoked after it was made.
func SuspendTokens(writes []readgate.Write) error {
	i := slices.IndexFunc(writes, func(w readgate.Write) bool { return w.Shard == tableShard })
	if i < 0 {
		return nil
	}
	t, err := decodeTable(readgate.Document{Exists: true, Content: writes[i].Content})
	if err != nil {
		return err
	}
	for i := range t.Entries {
		t.Entries[i].Suspended = true
	}
	writes[i].Content, err = t.encode()
	return err
}
