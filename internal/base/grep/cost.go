package grep

import (
	"regexp"
	"strings"
)

var (
	// count matches what may repeat an expression a number of times.
	count = regexp.MustCompile(`\{\d`)
	// longRange matches what may be the end of a range of thousands of characters; see wideRange.
	longRange = regexp.MustCompile(`-(\\x\{|[^\x00-\x{7ff}])`)
)

// Cost returns about the most memory that a query's patterns take, and the work of compiling them, at 12 ns a unit.
// It goes by their text alone, since to parse one is half of that work.
func (q *Query) Cost() (bytes, work int) {
	const (
		instructionBytes = 128
		groupBytes       = 32       // for each instruction, while it matches
		propertyBytes    = 24 << 10 // such as \pL
		longRangeWork    = 1 << 20
	)
	text := q.Regex + q.Glob
	instructions := len(q.Text) + len(text)
	if count.MatchString(text) {
		instructions += maxInstructions
	}
	bytes = instructions*(instructionBytes+groupBytes*strings.Count(text, "(")) + propertyBytes*(strings.Count(text, `\p`)+strings.Count(text, `\P`))
	return bytes, bytes + longRangeWork*len(longRange.FindAllStringIndex(text, -1))
}
