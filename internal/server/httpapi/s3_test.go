package httpapi_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"readgate"
	"readgate/internal/node/nodetest"
	"readgate/internal/server/httpapi"
	"readgate/internal/verify/knownbug"
)

func TestS3(t *testing.T) {
	s := serveS3(t, httpapi.Config{AllowedHosts: []string{"gate.example"}, ShardMounts: []httpapi.ShardMount{{Path: "/all/"}, {Path: "/specs/", Folder: "deep/specs/"}}})
	for name, play := range map[string]func(t *testing.T, ann, bob signer){
		"only a whole object is a fetch":         s3Ranges,
		"conditions":                             s3Conditions,
		"a listing reads each object":            s3ListingReadsObjects,
		"a prefix that is no folder":             s3Stems,
		"a stale search is not called a listing": s3StaleSearch,
		"pages":                                  s3Pages,
		"copies":                                 s3Copies,
		"bodies":                                 s3Bodies,
		"what is not served":                     s3NotServed,
		"buckets":                                s3Buckets,
		"the access key names the session":       s3Names,
	} {
		t.Run(name, func(t *testing.T) {
			site := *s.site
			site.t = t
			play(t, (&s3Site{&site}).as("ann "+name, "none"), (&s3Site{&site}).as("bob "+name, "none"))
		})
	}
}

func s3Ranges(t *testing.T, ann, bob signer) {
	ann.do("PUT", "/ranges/a", "old").ok()
	bob.do("GET", "/ranges/a", "").ok()
	ann.do("PUT", "/ranges/a", "0123456789").ok()
	for wanted, content := range map[string]string{"0-4": "01234", "5-": "56789", "-3": "789", "0-8": "012345678"} {
		bob.do("PUT", "/ranges/b", "").is(409, "StaleRead", "'s3://ranges/a'", "no Range")
		equal(t, wanted, bob.do("GET", "/ranges/a", "", "Range: bytes="+wanted).is(206, "").body, content)
	}
	bob.do("GET", "/ranges/a", "", "Range: bytes=10-").is(416, "InvalidRange")
	bob.do("GET", "/ranges/a?partNumber=2", "").is(416, "InvalidRange")
	bob.do("GET", "/ranges/a", "", `If-Match: "1"`).is(412, "PreconditionFailed")
	bob.do("GET", "/ranges/a", "", "If-Unmodified-Since: Mon, 01 Jan 2001 00:00:00 GMT").is(412, "PreconditionFailed")
	equal(t, "the length", bob.do("HEAD", "/ranges/a", "").ok().header.Get("Content-Length"), "10")
	bob.do("GET", "/ranges?list-type=2", "").ok()
	bob.do("PUT", "/ranges/b", "").is(409, "StaleRead")
	equal(t, "a downloader's first range", bob.do("GET", "/ranges/a", "", "Range: bytes=0-5242879").is(206, "").header.Get("Content-Range"), "bytes 0-9/10")
	bob.do("PUT", "/ranges/b", "").ok()
	bob.do("GET", "/ranges/b", "", "Range: bytes=0-5242879").ok()

	cy := ann.as("cy of ranges", "none")
	cy.do("GET", "/ranges/a", "", "Range: bytes=0-4").is(206, "")
	cy.do("PUT", "/ranges/a", "01234").is(409, "UnreadTarget", "'s3://ranges/a'")
	cy.do("GET", "/ranges/a?partNumber=1", "").is(206, "")
	cy.do("DELETE", "/ranges/a", "").is(204, "")
	cy.do("GET", "/ranges/a", "").is(404, "NoSuchKey")
	cy.do("DELETE", "/ranges/never", "").is(204, "")
}

func s3Conditions(t *testing.T, ann, bob signer) {
	tag := ann.do("PUT", "/if/a", "1", "If-None-Match: *").ok().header.Get("ETag")
	ann.do("PUT", "/if/a", "2", "If-None-Match: *").is(412, "PreconditionFailed")
	ann.do("PUT", "/if/a", "2", `If-None-Match: "*"`).is(400, "InvalidRequest")
	a := bob.do("GET", "/if/a", "", "If-None-Match: "+tag, "If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT").ok()
	written, err := http.ParseTime(a.header.Get("Last-Modified"))
	equal(t, fmt.Sprint("that ", written, " is recent"), err == nil && time.Since(written).Abs() < time.Hour, true)
	bob.do("GET", "/if/a", "", "If-None-Match: "+tag).is(304, "")
	bob.do("GET", "/if/a", "", "If-Unmodified-Since: "+a.header.Get("Last-Modified")).ok()
	ann.do("PUT", "/if/a", "2", "If-Match: "+tag).ok()
	ann.do("PUT", "/if/a", "3", "If-Match: "+tag).is(412, "PreconditionFailed")
	ann.do("DELETE", "/if/a", "", "If-Match: "+tag).is(412, "PreconditionFailed")
}

func s3ListingReadsObjects(t *testing.T, ann, bob signer) {
	ann.do("PUT", "/sizes/a", "1").ok()
	ann.do("PUT", "/sizes/sub/b", "1").ok()
	equal(t, "the level", bob.do("GET", "/sizes?list-type=2&delimiter=%2F", "").ok().listed(), "a sub/")
	bob.do("PUT", "/sizes/a", "blind").is(409, "UnreadTarget")
	ann.do("PUT", "/sizes/sub/b", "22").ok()
	bob.do("PUT", "/sizes/plan", "nothing was shown of b").ok()
	ann.do("PUT", "/sizes/a", "22").ok()
	bob.do("PUT", "/sizes/plan", "a has 1 byte").is(409, "StaleRead", "'s3://sizes/a'")
	bob.do("GET", "/sizes/a", "").ok()
	bob.do("PUT", "/sizes/plan", "a has 2 bytes").ok()
}

func s3Stems(t *testing.T, ann, bob signer) {
	for _, key := range []string{"p", "q3", "q3-a", "q3/b", "r"} {
		ann.do("PUT", "/stems/"+key, "").ok()
	}
	equal(t, "the names", bob.do("GET", "/stems?list-type=2&prefix=q3", "").ok().listed(), "q3 q3-a q3/b")
	equal(t, "the level", bob.do("GET", "/stems?prefix=q3&delimiter=%2F&marker=q3", "").ok().listed(), "q3-a q3/")
	ann.do("PUT", "/stems/q3-new", "").ok()
	bob.do("PUT", "/elsewhere/plan", "").is(409, "StaleRead", "list all of 's3://stems/'")
	bob.do("GET", "/stems?list-type=2&prefix=q3", "").ok()
	again := bob.do("PUT", "/elsewhere/plan", "")
	t.Run("repeated", func(t *testing.T) {
		knownbug.Open(t, "s3-stem-needs-whole-folder", again.status == 200, "after the same listing, a write got %d", again.status)
	})
	bob.do("GET", "/stems?list-type=2", "").ok()
	bob.do("PUT", "/elsewhere/plan", "").ok()

	// None of these shows the new name, nor do they together.
	ann.do("PUT", "/stems/z", "").ok()
	for _, query := range []string{"prefix=q3", "max-keys=2", "prefix=q3", "prefix=zz", "prefix=a", "start-after=z", "max-keys=0", "prefix=%2F"} {
		bob.do("PUT", "/elsewhere/plan", "").is(409, "StaleRead")
		bob.do("GET", "/stems?list-type=2&"+query, "").ok()
	}
	bob.do("PUT", "/elsewhere/plan", "").is(409, "StaleRead")
}

func s3StaleSearch(_ *testing.T, ann, bob signer) {
	bob.do("GET", "/v1/search?prefix=searched%2F&text=claim", "", "Agent-Session: "+bob.AccessKeyID).ok()
	ann.do("PUT", "/searched/a", "claim").ok()
	bob.do("PUT", "/searched/b", "claim").is(409, "StaleRead", "since: repeat your searches of 's3://searched/'")
}

// Behind a balancer, rclone's own retry may list at a node that knows nothing of the rejection.
func TestRclonesRetryAtAnotherNodeReplacesNothing(t *testing.T) {
	cfg := httpapi.Config{Gateway: nodetest.Start(t, nodetest.Options{}).Nodes[0].Gateway()}
	here, there := serveS3On(t, cfg).as("bob", "none"), serveS3On(t, cfg).as("bob", "none")
	const rclone = "User-Agent: rclone/v1.60.1"
	here.do("GET", "/team", "", rclone).ok()
	there.as("ann", "none").do("PUT", "/team/freeze", "").ok()
	there.do("PUT", "/team/plan", "fly", rclone).is(409, "StaleRead")
	here.do("GET", "/team", "", rclone).ok()
	there.do("PUT", "/team/plan", "fly", rclone).is(409, "StaleRead")
	here.client.CloseIdleConnections()
	here.do("GET", "/team", "", rclone).ok()
	there.do("PUT", "/team/plan", "fly", rclone).is(409, "StaleRead")
}

func s3Pages(t *testing.T, ann, bob signer) {
	for _, key := range []string{"a%20%2B", "b/1", "b/2", "b/3", "c", "d/1", "e"} {
		ann.do("PUT", "/pages/"+key, "").ok()
	}
	for query, want := range map[string]string{
		"list-type=2": "a + b/1|b/2 b/3|c d/1|e", "list-type=2&delimiter=%2F": "a + b/|c d/|e", "delimiter=%2F": "a + b/|c d/|e",
		"list-type=2&start-after=b%2F2": "b/3 c|d/1 e", "list-type=2&prefix=b%2F&start-after=c": "", "prefix=a&encoding-type=url": "a%20%2B",
	} {
		var pages []string
		for next, more := "", true; more; {
			a := bob.do("GET", "/pages/?max-keys=2&"+query+next, "").ok()
			pages, more = append(pages, a.listed()), a.xml.IsTruncated
			next = "&continuation-token=" + a.xml.NextContinuationToken + "&marker=" + url.QueryEscape(a.xml.NextMarker)
		}
		equal(t, query, strings.Join(pages, "|"), want)
	}
	bob.do("GET", "/pages?max-keys=-1", "").is(400, "InvalidRequest")
	bob.do("GET", "/pages?list-type=2&continuation-token=%21", "").is(400, "InvalidRequest")
}

func s3Copies(t *testing.T, ann, bob signer) {
	const source = "X-Amz-Copy-Source: /copies/a%20b"
	ann.do("PUT", "/copies/a%20b", "text", "Content-Type: text/csv").ok()
	bob.do("HEAD", "/copies/a%20b", "").ok()
	bob.do("PUT", "/other/c", "", source).is(409, "UnreadTarget", "'s3://copies/a b'")
	bob.do("GET", "/copies/a%20b", "").ok()
	for directive, want := range map[string]string{"COPY": "text/csv", "REPLACE": "text/html"} {
		bob.do("PUT", "/other/c", "", source, "Content-Type: text/html", "X-Amz-Metadata-Directive: "+directive, "X-Amz-Object-Annotation-Directive: EXCLUDE").ok()
		a := bob.do("GET", "/other/c", "").ok()
		equal(t, directive, a.body+" "+a.header.Get("Content-Type"), "text "+want)
	}
	tag := ann.do("PUT", "/copies/a%20b", "new").ok().header.Get("ETag")
	ann.do("PUT", "/other/e", "", source, `X-Amz-Copy-Source-If-Match: "1"`).is(412, "PreconditionFailed", "copies/a b")
	ann.do("PUT", "/other/e", "", source, "X-Amz-Copy-Source-If-None-Match: "+tag).is(412, "PreconditionFailed")
	ann.do("PUT", "/other/e", "", source, "X-Amz-Copy-Source-If-Match: "+tag, "If-None-Match: *").ok()
	bob.do("PUT", "/other/c", "", source).is(409, "StaleRead")
	for _, bad := range []string{"", "copies", "copies/", "copies/%zz"} {
		ann.do("PUT", "/other/d", "", "X-Amz-Copy-Source: "+bad).is(400, "InvalidRequest")
	}
	ann.do("PUT", "/other/d", "", "X-Amz-Copy-Source: all/"+readgate.SignersShard).is(400, "BadName")
	ann.do("GET", "/copies/absent", "").is(404, "NoSuchKey")
	ann.do("PUT", "/other/d", "", "X-Amz-Copy-Source: copies/absent").is(404, "NoSuchKey", "copies/absent")
}

func s3Bodies(t *testing.T, ann, _ signer) {
	streamed := []string{"X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding: aws-chunked", "X-Amz-Trailer: x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length: 9"}
	const whole = "4\r\n1234\r\n5\r\n56789\r\n0\r\nx-amz-checksum-crc32:y/Q5Jg==\r\n\r\n"
	ann.do("PUT", "/bodies/a", whole, streamed...).ok()
	for cut := range len(whole) - len("==\r\n\r\n") {
		equal(t, "the status of "+whole[:cut], ann.do("PUT", "/bodies/a", whole[:cut], streamed...).status, 400)
	}
	ann.do("PUT", "/bodies/a", strings.Replace(whole, "1234", "4321", 1), streamed...).is(400, "BadDigest")
	ann.do("PUT", "/bodies/a", "0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n", streamed...).is(400, "IncompleteBody") // a used stream
	ann.do("PUT", "/bodies/a", "x", "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==").is(400, "BadDigest")
	ann.do("PUT", "/bodies/a", "x", "X-Amz-Content-Sha256: "+strings.Repeat("0", 64)).is(400, "BadDigest")
	chunk := func(size int) string { return fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", size, strings.Repeat("x", size)) }
	ann.do("PUT", "/bodies/a", chunk(readgate.MaxShardBytes+1), streamed[:2]...).is(400, "EntityTooLarge", "4194304")
	ann.do("PUT", "/bodies/a", chunk(2*readgate.MaxShardBytes), streamed[0], "Expect: 100-continue").is(400, "EntityTooLarge", "4194304")
	a := ann.do("GET", "/bodies/a", "", "X-Amz-Checksum-Mode: ENABLED").ok()
	equal(t, "the object", a.body+" "+a.header.Get("X-Amz-Checksum-Crc32"), "123456789 y/Q5Jg==")
	// A client that is slow to close after such a refusal casts a doubt on its next stream for that shard.
	ann.do("PUT", "/bodies/largest", "small").ok()
	ann.do("PUT", "/bodies/largest", chunk(readgate.MaxShardBytes), streamed[:2]...).ok()
	equal(t, "the largest size", len(ann.do("GET", "/bodies/largest", "").ok().body), readgate.MaxShardBytes)
}

func s3NotServed(t *testing.T, ann, _ signer) {
	ann.do("PUT", "/not/a", "kept").ok()
	for _, line := range []string{
		"GET /", "DELETE /not", "POST /not?delete", "GET /not?versions", "PUT /not?policy", "GET /not?delimiter=-", "POST /not/a", "POST /not/a?uploads",
		"PUT /not/a?partNumber=1&uploadId=u", "DELETE /not/a?uploadId=u", "PUT /not/a?tagging", "DELETE /not/a?tagging", "GET /not/a?acl", "GET /not/a?versionId=1", "PUT /not/folder/",
	} {
		method, path, _ := strings.Cut(line, " ")
		ann.do(method, path, "").is(501, "NotImplemented")
	}
	for _, header := range []string{
		"X-Amz-Meta-Owner: ann", "X-Amz-Acl: public-read", "X-Amz-Tagging: a=b", "X-Amz-Write-Offset-Bytes: 4", "X-Amz-Server-Side-Encryption: AES256",
		"Content-Encoding: gzip", "Content-Encoding: aws-chunked,gzip", "X-Amz-Copy-Source: not/b?versionId=1", "X-Amz-Copy-Source-If-Modified-Since: x",
	} {
		ann.do("PUT", "/not/a", "lost", header).is(501, "NotImplemented")
	}
	ann.do("GET", "/not/folder/", "").is(404, "NoSuchKey")
	ann.do("DELETE", "/not/folder/", "").is(204, "")
	equal(t, "the object", ann.do("GET", "/not/a", "").ok().body, "kept")
}

func s3Buckets(t *testing.T, ann, bob signer) {
	ann.do("PUT", "/specs", "").ok()
	ann.do("HEAD", "/specs", "").ok()
	ann.do("GET", "/specs?location", "").ok()
	ann.do("PUT", "/v1/a", "1", "Host: specs.gate.example:7400").ok()
	equal(t, "by path", bob.do("GET", "/specs/v1/a", "", "Host: gate.example").ok().body, "1")
	equal(t, "the keys", bob.do("GET", "/?list-type=2", "", "Host: specs.localhost").ok().listed(), "v1/a")
	ann.do("PUT", "/all/deep/specs/v1/a", "2").ok()
	bob.do("PUT", "/specs/plan", "").is(409, "StaleRead", "'s3://specs/v1/a'")
	ann.do("GET", "/all/"+readgate.SignersShard, "").is(404, "NoSuchKey")
	ann.do("PUT", "/metrics/a", "3").ok()
	equal(t, "the shard", ann.site.do("GET", "/s/x/v1/shards/metrics/a", "").ok().body, "3")

	// These are what a client sends that has put the bucket in a name which the node does not know.
	ann.do("PUT", "/budget", "900").is(400, "InvalidRequest", "path-style")
	ann.do("PUT", "/budget?x-id=PutObject", "").is(400, "InvalidRequest", "path-style")
}

func TestAPresignedURLOfVersion2IsToldWhichVersionToUse(t *testing.T) {
	s := serveS3(t, httpapi.Config{})
	for _, more := range []string{"", "&content-type=text%2Fplain&x-amz-security-token=a"} {
		s.visit("PUT", "/team/a?AWSAccessKeyId=ann&Signature=a%3D&Expires=4102444800"+more, "").is(400, "InvalidRequest", "s3v4")
	}
}

func s3Names(t *testing.T, ann, _ signer) {
	fleet := ann.as("AKIA"+strings.Repeat("A", 16), "none")
	fleet.do("GET", "/names/a", "").is(400, "NoSession", "access key")
	fleet.do("PUT", "/s/dee/names/a", "1").ok()
	fleet.do("PUT", "/names/a", "2", "Agent-Session: dee").ok()
	ann.as("dee", "other").do("PUT", "/names/a", "3").ok()
	equal(t, "by the plain API", ann.do("GET", "/s/dee/v1/shards/names/a", "").ok().body, "3")
	ann.as("run/7,a=é", "none").do("PUT", "/names/b", "").ok()
	ann.site.do("PUT", "/s/run%2F7,a=%C3%A9/v1/shards/names/b", "").ok()
}
