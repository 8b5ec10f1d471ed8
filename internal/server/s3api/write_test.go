package s3api

import "testing"

func FuzzChunks(f *testing.F) {
	f.Add("5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n", "x-amz-checksum-crc32")
	f.Add("2;chunk-signature=ab\r\nhi\r\n0;chunk-signature=cd\r\n\r\n", "")
	f.Fuzz(func(t *testing.T, body, trailer string) {
		u := Upload{chunked: true, trailer: trailer}
		if content, p := u.Content([]byte(body), nil); p == nil && len(content)+len("0\r\n") > len(body) {
			t.Errorf("%q holds %q", body, content)
		}
	})
}
