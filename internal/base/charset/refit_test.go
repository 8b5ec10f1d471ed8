package charset_test

import (
	"testing"

	"readgate/internal/base/charset"
)

func TestRefitChangesACharsetOnlyWhereTheBytesShowAnother(t *testing.T) {
	for _, c := range []struct{ kept, content, want string }{
		{"text/plain", "café", "text/plain; charset=utf-8"},
		{"text/plain", "\xff\xfea\x00", "text/plain; charset=utf-16"},
		{"text/plain", "tea", "text/plain"},
		{"text/plain; charset=utf-16le", "tea", "text/plain; charset=utf-8"},
		{"text/plain; charset=utf-16le", "t\x00", "text/plain; charset=utf-16le"},
		{"text/plain; charset=utf-16be", "\xff\xfea\x00", "text/plain; charset=utf-16"},
		{"text/plain; charset=windows-1252", "caf\xe9", "text/plain; charset=windows-1252"},
		{"text/plain; charset=windows-1252", "tea", "text/plain; charset=windows-1252"},
		{"text/plain; charset=windows-1252", "café", "text/plain; charset=utf-8"},
		{"application/json", "\xff\xfe1\x00", "application/json; charset=utf-16"},
		{"application/json; charset=utf-16", "1", "application/json; charset=utf-8"},
		{"application/x-yaml", "café", "application/x-yaml; charset=utf-8"},
		{"application/pdf", "%PDF-1.1\n%¥±ë\n", "application/pdf"},
		{"Application/PDF; version=1.1", "%¥±ë", "Application/PDF; version=1.1"},
		{"image/x-portable-graymap", "P5 2 1 255 é", "image/x-portable-graymap"},
		{"application/x-protobuf", "\n\x05café", "application/x-protobuf"},
		{"image/svg+xml", "<svg>é</svg>", "image/svg+xml; charset=utf-8"},
		{"application/x-yaml", "tea", "application/x-yaml"},
		{"application/x-data", "é\x00", "application/x-data"},
		{"application/json", `"café"`, "application/json"},
		{"application/octet-stream", "café", "application/octet-stream"},
		{"application/x-data", "\xff\xfe\x90\x64\x00\x00", "application/x-data"},
		{"application/octet-stream", "\xff\xfea\x00", "application/octet-stream"},
	} {
		if got := charset.Refit(c.kept, []byte(c.content)); got != c.want {
			t.Errorf("%s for %q became %s", c.kept, c.content, got)
		}
	}
}

func TestTextThatIsAddedGivesABinaryTypeNoCharset(t *testing.T) {
	if got := new(charset.Survey).Label("application/pdf", []byte("%PDF-1.1\n%¥±ë\n")); got != "application/pdf" {
		t.Error("the type became", got)
	}
}
