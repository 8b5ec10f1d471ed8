package http1

import (
	"bufio"
	"io"
	"net/http/httputil"
	"regexp"
	"strings"
	"testing"
)

// unchunk returns the body at the start of some input, and the input after it.
func unchunk(input string) (body, rest string, err error) {
	in := bufio.NewReaderSize(strings.NewReader(input), MaxHeadBytes)
	var c chunkReader
	var p [7]byte
	for ended := false; !ended && err == nil; {
		var n int
		n, ended, err = c.read(in, p[:])
		body += string(p[:n])
	}
	after, _ := io.ReadAll(in)
	return body, string(after), err
}

var goodChunks = []string{
	"4\r\ntext\r\n0\r\n\r\n",
	"1\r\nt\r\n0003\r\next\r\n000\r\n\r\n",
	"4 ;a=b\r\ntext\r\n0\t; c = \"d;\"\r\n\r\n",
	"4  \r\ntext\r\n0\r\nDigest: x\r\nMore: y\r\n\r\n",
}

func TestEverySpellingOfChunksGivesTheSameBody(t *testing.T) {
	for _, input := range goodChunks {
		if body, rest, err := unchunk(input + "GET"); body != "text" || rest != "GET" || err != nil {
			t.Errorf("%q gives %q and leaves %q: %v", input, body, rest, err)
		}
		for n := range len(input) {
			if _, _, err := unchunk(input[:n]); err == nil {
				t.Errorf("%q passes for a whole body", input[:n])
			}
		}
	}
}

func TestBadChunksAreRefused(t *testing.T) {
	for _, input := range []string{
		"4\ntext\r\n", "4;a\rb\r\ntext\r\n", "4\r\ntext\n", "3\r\ntext\r\n", " 4\r\ntext\r\n", "+4\r\ntext\r\n", "0x4\r\ntext\r\n", "0 4\r\ntext\r\n",
		"\r\n", "10000000000000004\r\ntext\r\n",
		strings.Repeat("1;"+strings.Repeat("x", 1000)+"\r\nt\r\n", 20),
		"0\r\n" + strings.Repeat("Trailer: x\r\n", 2000),
	} {
		if body, _, err := unchunk(input + "0\r\n\r\n"); err == nil {
			t.Errorf("%.40q gives %q", input, body)
		}
	}
}

func FuzzChunksAreReadAsNetHTTPReadsThem(f *testing.F) {
	for _, input := range goodChunks {
		f.Add(input)
	}
	onlyOurs := regexp.MustCompile(`[ \t];|0{14}`)
	f.Fuzz(func(t *testing.T, input string) {
		body, _, err := unchunk(input)
		if err != nil || len(input) > 4000 || onlyOurs.MatchString(input) {
			return
		}
		if want, err := io.ReadAll(httputil.NewChunkedReader(strings.NewReader(input))); body != string(want) || err != nil {
			t.Errorf("got %q, and net/http %q: %v", body, want, err)
		}
	})
}
