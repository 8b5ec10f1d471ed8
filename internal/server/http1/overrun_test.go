package http1

import "testing"

func TestEveryStartOfARequestIsOneAndTheRestOfATextIsNot(t *testing.T) {
	for _, line := range []string{
		"GET / HTTP/1.1", "PUT /v1/shards/K\xf6ln?a=b HTTP/1.0", "GET /a b HTTP/1.1", "OPTIONS * HTTP/1.1",
		"CONNECT localhost:80 HTTP/1.1", "POST http://localhost/mcp HTTP/1.1", "VERSION-CONTROL /a HTTP/1.1",
	} {
		request := line + "\r\nHost: localhost\r\n\r\n"
		for n := range len(request) {
			if !requestStart.MatchString(request[:n+1]) {
				t.Errorf("%q is taken for no request", request[:n+1])
			}
		}
	}
	for _, rest := range []string{"0000", "n", "Open", "\"}", ".\n", " ", "\xbc", "A\r\n0123456789\r\n", "OK\n", "A new line"} {
		if requestStart.MatchString(rest) {
			t.Errorf("%q is taken for a request", rest)
		}
	}
}
