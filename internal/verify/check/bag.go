package check

import (
	"encoding/json"
	"fmt"
	"strings"

	"readgate/internal/verify/history"
)

// A bag is the text of a declared shard without its order: how often it has each line, or the value of each integer.
// So a merge of any kind is a sum. It adds to the current bag what its PUT has added to its base.
type bag map[item]int64

type item struct {
	text string // a line, the path of an integer, or that of any member with what else there is to know of it
	role role
}

type role uint8

const (
	entry role = iota
	frame
	integer
)

// bagOf takes each line of a list that is no item for frame, so it knows only lists whose entries have one line each.
func bagOf(kind history.DeclaredKind, text string) bag {
	b := bag{}
	text = strings.TrimPrefix(text, "\ufeff")
	if kind == history.DeclaredNumbers && text != "" {
		var value any
		decoder := json.NewDecoder(strings.NewReader(text))
		if decoder.UseNumber(); decoder.Decode(&value) != nil {
			value = text
		}
		b.addJSON("", value)
		return b
	}
	for line := range strings.Lines(text) {
		if it, counts := itemOf(kind, line); counts {
			b[it]++
		}
	}
	return b
}

// itemOf leaves out only the white space at a line's end.
func itemOf(kind history.DeclaredKind, line string) (_ item, counts bool) {
	line = strings.TrimRight(line, " \t\r\n")
	if kind == history.DeclaredLog || len(line) > 2 && strings.Contains("-*+", line[:1]) && line[1] == ' ' {
		return item{line, entry}, line != ""
	}
	return item{line, frame}, line != ""
}

func (b bag) addJSON(path string, value any) {
	number, _ := value.(json.Number)
	if members, isObject := value.(map[string]any); isObject {
		for name, member := range members {
			b.addJSON(path+"/"+name, member)
		}
	} else if n, err := number.Int64(); err == nil {
		b[item{path, integer}], b[item{path, frame}] = n, 1
	} else {
		b[item{fmt.Sprint(path, "=", value), frame}] = 1
	}
}

// A drift is what some commits have added to a bag. Where the history leaves doubt, it has the least and the most.
type drift map[item]interval

type interval struct{ least, most int64 }

// sure returns the value that is nearest to zero.
func (i interval) sure() int64 { return max(i.least, 0) + min(i.most, 0) }

func between(from, to bag) drift {
	d := drift{}
	for _, side := range []bag{from, to} {
		for it := range side {
			if n := to[it] - from[it]; n != 0 {
				d[it] = interval{n, n}
			}
		}
	}
	return d
}

func (d drift) add(other drift) {
	for it, i := range other {
		d[it] = interval{d[it].least + i.least, d[it].most + i.most}
	}
}

// or returns the drift of a commit that has made one of two.
func (d drift) or(other drift) drift {
	wider := drift{}
	for _, side := range []drift{d, other} {
		for it := range side {
			wider[it] = interval{min(d[it].least, other[it].least), max(d[it].most, other[it].most)}
		}
	}
	return wider
}
