package swarm

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"

	"readgate"
)

// A corpus is invented Markdown prose. Documents are passages copied from it,
// which costs far less than choosing each word. It is ASCII, so a document may
// be cut anywhere.
type corpus []byte

const (
	corpusBytes     = 8 << 20
	maxPassageBytes = 1200
	vocabularyWords = 20000
)

// commonWords head the vocabulary, most frequent first.
const commonWords = `the of and to a in is for that with on it as be we this are by from at or not will each
	plan budget team review next after before should must when if all new one two owner risk task step result
	customer order report week quarter cost estimate change test release service data request draft decision
	open done blocked agreed update check supplier contract invoice schedule deadline forecast meeting note`

func newCorpus(seed uint64) corpus {
	rng := rand.New(rand.NewPCG(seed, 0))
	words := strings.Fields(commonWords)
	syllables := strings.Fields(`ac al an ar ble ca ce com con de di ed en er es ex for ge im in ing is ity la
		li lo ly ma ment mi na ne no or ous pa per pre pro ra re ri ro se si sta ta ter ti tion to tra un ur ve`)
	for len(words) < vocabularyWords {
		var word string
		for range 2 + rng.IntN(3) {
			word += syllables[rng.IntN(len(syllables))]
		}
		words = append(words, word)
	}
	c := make(corpus, 0, corpusBytes+maxPassageBytes)
	sentence := func(count int, end string) {
		first := len(c)
		for range count {
			c = append(append(c, words[zipf(rng, len(words), 1)]...), ' ')
		}
		c[first] -= 'a' - 'A'
		c = append(c[:len(c)-1], end...)
	}
	for len(c) < corpusBytes {
		switch kind := rng.IntN(10); {
		case kind == 0:
			c = append(c, "## "...)
			sentence(2+rng.IntN(4), "\n")
		case kind <= 2:
			for range 2 + rng.IntN(5) {
				c = append(c, "- "...)
				sentence(3+rng.IntN(8), fmt.Sprintf(": %d\n", rng.IntN(10000)))
			}
		default:
			for range 1 + rng.IntN(5) {
				sentence(6+rng.IntN(18), ". ")
			}
			c[len(c)-1] = '\n'
		}
		c = append(c, '\n')
	}
	return c
}

// appendText adds n bytes of prose to dst.
func (c corpus) appendText(dst []byte, rng *rand.Rand, n int) []byte {
	for n > 0 {
		size := min(n, maxPassageBytes/4+rng.IntN(maxPassageBytes*3/4))
		from := rng.IntN(len(c) - size)
		dst, n = append(dst, c[from:from+size]...), n-size
	}
	return dst
}

// A draft is the text that an agent means a shard to have.
type draft struct {
	text []byte
	// The change put text[from:to] in the place of old.
	from, to int
	old      []byte
	whole    bool // the draft keeps nothing, and the three fields above are unset
	existed  bool
	version  readgate.Position // that was read
}

func (d *draft) rewrite(c corpus, rng *rand.Rand, sizeBytes int) {
	d.text, d.whole = c.appendText(d.text[:0], rng, sizeBytes), true
}

// edit swaps a passage of base for a new one of another length, chosen
// so that the document stays near sizeBytes however often it is edited.
func (d *draft) edit(c corpus, rng *rand.Rand, base []byte, sizeBytes int, g *Group) {
	const maxGrowthBytes = 240
	cut := min(len(base), g.MinEditBytes+rng.IntN(g.MaxEditBytes-g.MinEditBytes))
	added := min(max(cut+sizeBytes-len(base)+rng.IntN(121)-60, 20), g.MaxEditBytes+maxGrowthBytes)
	d.splice(c, rng, base, rng.IntN(len(base)-cut+1), cut, added)
}

func (d *draft) extend(c corpus, rng *rand.Rand, base []byte) {
	d.splice(c, rng, base, len(base), 0, 40+rng.IntN(320))
}

func (d *draft) splice(c corpus, rng *rand.Rand, base []byte, at, cut, added int) {
	d.from, d.to, d.whole = at, at+added, false
	d.old = append(d.old[:0], base[at:at+cut]...)
	d.text = append(c.appendText(append(d.text[:0], base[:at]...), rng, added), base[at+cut:]...)
}

func occursOnce(passage, text []byte) bool {
	at := bytes.Index(text, passage)
	return len(passage) > 0 && at >= 0 && !bytes.Contains(text[at+1:], passage)
}
