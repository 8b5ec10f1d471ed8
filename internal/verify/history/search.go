package history

import (
	"encoding/json"
	"fmt"

	"readgate"
	"readgate/internal/net/wire"
)

// Searched is the kind of question of a List that is a search. See Search.Question.
const Searched QuestionKind = "search"

// Followed is the kind of question of a List that stands for a page of GET /v1/changes.
// Its Position is the page's "next", its Version the "since" or 0, and it has no Matches.
const Followed QuestionKind = "changes"

// OfFolder reports whether the question is asked of a prefix.
func (q Question) OfFolder() bool { return q.Kind == Searched || q.Kind == Followed }

// A Search has the arguments of one that the checker can answer, as a rejection names them.
type Search struct {
	Text      string `json:"text,omitempty"`
	Glob      string `json:"glob,omitempty"` // for the last part of a name, as package path takes it
	NamesOnly bool   `json:"names_only,omitzero"`
	Limit     int    `json:"limit,omitzero"`
	Cursor    string `json:"cursor,omitempty"` // as it was sent
}

// Question returns the search as that of an Op or of a stale entry.
func (s Search) Question() Question {
	text, _ := json.Marshal(s) // strings and numbers always encode
	return Question{Searched, string(text)}
}

// Search undoes Search.Question.
func (q Question) Search() (s Search) {
	_ = json.Unmarshal([]byte(q.Text), &s) // any other question gives the zero Search
	return s
}

// A Match is a shard that a search showed.
type Match struct {
	Shard   string
	Version readgate.Position // or 0 if it showed none
	Lines   string            // each with a line feed
}

// Fields implements wire.Message.
func (m *Match) Fields(c *wire.Codec) {
	c.String(&m.Shard)
	wire.Int(c, &m.Version)
	c.String(&m.Lines)
}

func (m Match) String() string { return fmt.Sprintf("%q version %d %q", m.Shard, m.Version, m.Lines) }
