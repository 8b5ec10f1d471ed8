package edit

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"readgate"
)

func refusalOfEdit(content, old string) string {
	_, err := Apply(context.Background(), "a", []byte(content), []readgate.Replacement{{Old: old}})
	if refusal, ok := errors.AsType[*readgate.Refusal](err); ok {
		return refusal.Detail
	}
	return ""
}

func TestEditIsToldWhatNearlyMatched(t *testing.T) {
	long := strings.Repeat("word ", 100)
	for _, c := range []struct{ content, old, want string }{
		{"a\r\nrent 10\r\nfood 5\r\nb", "rent 10\nfood 5\n", `line 2 differs from it only in line endings (CRLF and LF): the shard has "rent 10\r\nfood 5\r\n"`},
		{"a\r\nb\r\n", "\nb\n", `line endings (CRLF and LF): the shard has "\r\nb\r\n"`},
		{"a\nb\n", "a\r\nb", `line endings (CRLF and LF): the shard has "a\nb"`},
		{"if x {\n\treturn\n}\n", "    return\n", `line 2 differs from it only in white space: the shard has "\treturn\n"`},
		{"a=1  \n\nb", "a = 1\n", `white space: the shard has "a=1  \n"`},
		{"10\u00a0kg", "10 kg", `white space: the shard has "10\u00a0kg"`},
		{"zero\u200bwidth", "zerowidth", `invisible characters: the shard has "zero\u200bwidth"`},
		{"un cafe\u0301 noir", "café", `Unicode forms or accents: the shard has "cafe\u0301"`},
		{"한글", "\u1112\u1161\u11ab", `Unicode forms or accents: the shard has "한"`},
		{"it’s 1–2", "it's 1-2", `the style of quotes or dashes: the shard has "it’s 1–2"`},
		{"ÉTÉ\r\nX", "été\nx", `line endings (CRLF and LF) and letter case: the shard has "ÉTÉ\r\nX"`},
		{"A\nB\n\na\r\nb", "a\nb", `line 4 differs`}, // the closer match wins
		{long + "one\r\ntwo", long + "one\ntwo", `word one\r\ntwo" and the edit has "`},
		{"rent 10", "rent 11", `does not occur in "a"; quote`},
		{"rent", " \t", `does not occur in "a"; quote`},
	} {
		if got := refusalOfEdit(c.content, c.old); !strings.Contains(got, c.want) {
			t.Errorf("%.40q in %.40q:\n got %s\nwant %s", c.old, c.content, got, c.want)
		}
	}
}

// A quadratic search would need some 10^12 steps here, and never finish.
func TestNearMatchInTheLargestShard(t *testing.T) {
	content := strings.Repeat("a\r\n", readgate.MaxShardBytes/3-1) + "B"
	if got := refusalOfEdit(content, strings.Repeat("a\n", 500_000)+"b"); !strings.Contains(got, "letter case") || len(got) > 1000 {
		t.Errorf("got %.1000s", got)
	}
}

// nearlyDue is a request that has no time to spare, but has not been ended yet.
type nearlyDue struct{ context.Context }

func (nearlyDue) Deadline() (time.Time, bool) { return time.Now(), true }

func TestExplainingANearMatchLeavesTimeForTheAnswer(t *testing.T) {
	text := strings.Repeat("ж", 1<<18)
	_, err := Apply(nearlyDue{t.Context()}, "a", []byte("Ж"+text), []readgate.Replacement{{Old: "ж" + text}})
	refusal, ok := errors.AsType[*readgate.Refusal](err)
	if !ok || refusal.Code != readgate.EditMismatch || strings.Contains(refusal.Detail, "letter case") {
		t.Errorf("want a mismatch with no explanation, got %.500v", err)
	}
}

func FuzzNearMatch(f *testing.F) {
	f.Add("a\r\n \r\nb", "\n \n")
	f.Add("\ufb01\xff e\u0301", "I\xfeE")
	f.Fuzz(func(t *testing.T, content, old string) {
		if got := refusalOfEdit(content, old); len(got) > 2000 {
			t.Errorf("a message of %d bytes", len(got))
		}
	})
}
