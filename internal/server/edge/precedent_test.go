package edge

import "testing"

func TestHeadsHaveOneShapeOnlyIfTheyDifferInNothingButTheShardsName(t *testing.T) {
	const before, after = "GET /s/bob/v1/shards/", " HTTP/1.1\r\nHost: h\r\n\r\n"
	first, _ := shapeOf([]byte(before + "a" + after))
	if other, name := shapeOf([]byte(before + "plans/q%33" + after)); first == 0 || other != first || string(name) != "plans/q%33" {
		t.Errorf("another name, read as %q, has another shape", name)
	}
	for _, input := range []string{
		before + after, before + "a?whole" + after, before + "a b" + after, before + "a\r\nX: y" + after, before + "é" + after,
		before + "a" + after + "x", before + "a" + after + before + "a" + after, before + "a" + after[:len(after)-2],
		"GET /s/ann/v1/shards/a" + after, "HEAD /s/bob/v1/shards/a" + after, before + "a HTTP/1.0\r\nHost: h\r\n\r\n",
		before + "a HTTP/1.1\r\nHost: i\r\n\r\n", before + "a HTTP/1.1\r\nHost: h\r\nRange: bytes=1-\r\n\r\n", "GET /\r\n\r\n",
	} {
		if other, _ := shapeOf([]byte(input)); other == first {
			t.Errorf("%q has the same shape", input)
		}
	}
}
