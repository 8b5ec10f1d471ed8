package edge

import "testing"

func TestHeadsHaveOneShapeOnlyIfTheyDifferInNothingButTheShardsName(t *testing.T) {
	const before, after = "GET /s/bob/v1/shards/", " HTTP/1.1\r\nHost: h\r\n\r\n"
	first, _ := splitRequest([]byte(before + "a" + after))
	if other, name := splitRequest([]byte(before + "plans/q%33" + after)); first == 0 || other != first || string(name) != "plans/q%33" {
		t.Errorf("another name, read as %q, has another shape", name)
	}
	for _, input := range []string{
		before + after, before + "a?whole" + after, before + "a b" + after, before + "a\r\nX: y" + after, before + "é" + after,
		before + "a" + after + "x", before + "a" + after + before + "a" + after, before + "a" + after[:len(after)-2],
		"GET /s/ann/v1/shards/a" + after, "HEAD /s/bob/v1/shards/a" + after, before + "a HTTP/1.0\r\nHost: h\r\n\r\n",
		before + "a HTTP/1.1\r\nHost: i\r\n\r\n", before + "a HTTP/1.1\r\nHost: h\r\nRange: bytes=1-\r\n\r\n", "GET /\r\n\r\n",
	} {
		if other, _ := splitRequest([]byte(input)); other == first {
			t.Errorf("%q has the same shape", input)
		}
	}
}

func TestPostsHaveOneShapeOnlyIfTheyDifferInNothingButTheirWholeBodies(t *testing.T) {
	const before, after = "POST /mcp HTTP/1.1\r\nX-Content-Length: 2\r\nContent-Length: ", "\r\nHost: h\r\n\r\n"
	first, _ := splitRequest([]byte(before + "2" + after + "ab"))
	if other, body := splitRequest([]byte(before + "10" + after + "0123\r\n\r\n89")); first == 0 || other != first || len(body) != 10 {
		t.Errorf("another body, read as %q, has another shape", body)
	}
	for _, input := range []string{
		before + "2" + after + "a", before + "2" + after + "abc", before + "12" + after + "a", before + "0" + after, before + "2" + after[:4],
		before + "2\r\nHost: i\r\n\r\nab", before + "2\r\nTransfer-Encoding: chunked" + after + "ab", "PUT" + before[4:] + "2" + after + "ab",
	} {
		if other, _ := splitRequest([]byte(input)); other == first {
			t.Errorf("%q has the same shape", input)
		}
	}
}
