package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// sign adds Signature Version 4. The path must be escaped, and its query sorted, already.
func sign(h header, c call, host, key, secret string) {
	now := time.Now().UTC().Format("20060102T150405Z")
	h["x-amz-date"], h["x-amz-content-sha256"] = now, fmt.Sprintf("%x", sha256.Sum256(c.body))
	names, lines := "host", "host:"+host+"\n"
	for _, k := range slices.Sorted(maps.Keys(h)) {
		if strings.HasPrefix(k, "x-amz-") {
			names, lines = names+";"+k, lines+k+":"+h[k]+"\n"
		}
	}
	path, query, _ := strings.Cut(c.path, "?")
	scope := now[:8] + "/us-east-1/s3/aws4_request"
	sum := sha256.Sum256([]byte(strings.Join([]string{c.method, path, query, lines, names, h["x-amz-content-sha256"]}, "\n")))
	k := []byte("AWS4" + secret)
	for _, s := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", now, scope, sum)) {
		m := hmac.New(sha256.New, k)
		m.Write([]byte(s))
		k = m.Sum(nil)
	}
	h["Authorization"] = fmt.Sprintf("AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%x", key, scope, names, k)
}

// fromS3 puts an S3 answer in the form of the plain one.
func fromS3(a answer) answer {
	var x struct{ Code, Message, Problem, ETag string }
	if a.status >= 400 || a.header.Get("ETag") == "" {
		_ = xml.Unmarshal(a.body, &x)
	}
	if tag := strings.Trim(a.header.Get("ETag")+x.ETag, `"`); tag != "" {
		a.header.Set("Shard-Version", tag)
	}
	switch {
	case a.status == 204:
		a.status = 200
	case x.Problem != "":
		a.body = []byte(x.Problem)
	case a.status >= 400:
		code := map[string]string{"SessionPruned": "session_pruned", "KeyExpired": "key_expired"}[x.Code]
		if code == "" {
			code = x.Code
		}
		a.body, _ = json.Marshal(map[string]string{"code": code, "detail": x.Message})
	}
	return a
}
