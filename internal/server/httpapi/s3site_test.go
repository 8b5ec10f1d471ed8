package httpapi_test

import (
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"readgate/internal/node/nodetest"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/httpapi"
	"readgate/internal/server/operator"
)

type s3Site struct{ *site }

func serveS3(t *testing.T, cfg httpapi.Config) *s3Site {
	n := nodetest.Start(t, nodetest.Options{}).Nodes[0]
	cfg.Gateway = n.Gateway()
	return serveS3On(t, cfg, func(server *httpapi.Server) { operator.Mount(server.Admin, n) })
}

func serveS3On(t *testing.T, cfg httpapi.Config, prepare ...func(*httpapi.Server)) *s3Site {
	cfg.Timeout, cfg.AdminToken, cfg.ToolExit = time.Minute, "root", cmp.Or(cfg.ToolExit, time.Minute)
	s := serve(t, cfg, prepare...)
	if cfg.TLS != nil {
		_, client := testTLS()
		s.url, s.client.Transport = "https://"+s.addr, &http.Transport{TLSClientConfig: client}
	}
	return &s3Site{s}
}

func (s *s3Site) issue(rights string) adminapi.IssuedToken {
	return decode[adminapi.IssuedToken](s.do("POST", "/v1/admin/tokens", `{"holder": "planners", `+rights+`}`, asAdmin).ok())
}

// newSDK returns a client with the settings that the SDK's package config gives by default.
func newSDK(t *testing.T, endpoint, session, secret string) *s3.Client {
	_, trust := testTLS()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	t.Cleanup(client.CloseIdleConnections)
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider(session, secret, ""), HTTPClient: client,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
}

// losingFirstAnswer returns the URL of a relay. In place of passing on the first final answer, it calls meanwhile and hangs up.
func (s *s3Site) losingFirstAnswer(meanwhile func()) (url string, lost <-chan struct{}) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	equal(s.t, "the error of listening", err, nil)
	s.t.Cleanup(func() { _ = ln.Close() })
	done := make(chan struct{})
	var met atomic.Bool
	relay := func(client net.Conn) {
		defer client.Close()
		node, err := net.Dial("tcp", s.addr)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(node, client); _ = node.Close() }()
		for buffer := make([]byte, 4096); err == nil; {
			var n int
			if n, err = node.Read(buffer); strings.Contains(string(buffer[:n]), "200 OK") && !met.Swap(true) {
				defer close(done)
				meanwhile()
				return
			}
			_, _ = client.Write(buffer[:n])
		}
	}
	go func() {
		for client, err := ln.Accept(); err == nil; client, err = ln.Accept() {
			go relay(client)
		}
	}()
	return "http://" + ln.Addr().String(), done
}

// A signer sends requests by hand, with the SDK's signature.
type signer struct {
	*s3Site
	aws.Credentials
	skew   time.Duration
	tamper func(*http.Request) // after signing
}

func (s *s3Site) as(session, secret string) signer {
	return signer{s3Site: s, Credentials: aws.Credentials{AccessKeyID: session, SecretAccessKey: secret}}
}

func asS3Does(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }

func (s signer) request(method, path, body string, headers ...string) *http.Request {
	req, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	equal(s.t, "the error of the request", err, nil)
	for _, h := range headers {
		if name, value, _ := strings.Cut(h, ": "); name == "Host" {
			req.Host = value
		} else {
			req.Header.Add(name, value)
		}
	}
	return req
}

func (s signer) do(method, path, body string, headers ...string) s3Answer {
	s.t.Helper()
	req := s.request(method, path, body, headers...)
	if req.Header.Get("X-Amz-Content-Sha256") == "" {
		req.Header.Set("X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
	}
	err := v4.NewSigner(asS3Does).SignHTTP(s.t.Context(), s.Credentials, req, req.Header.Get("X-Amz-Content-Sha256"), "s3", "eu-west-9", time.Now().Add(s.skew))
	equal(s.t, "the error of signing", err, nil)
	return s.send(req)
}

func (s signer) send(req *http.Request) s3Answer {
	s.t.Helper()
	if s.tamper != nil {
		s.tamper(req)
	}
	resp, err := s.client.Do(req)
	a := s3Answer{answer: answerOf(s.t, resp, err)}
	if a.header.Get("Content-Type") == "application/xml" && a.body != "" {
		equal(s.t, "the error of parsing "+a.body, xml.Unmarshal([]byte(a.body), &a.xml), nil)
	}
	return a
}

type s3Answer struct {
	answer
	xml struct {
		Code, Message, NextContinuationToken, NextMarker string
		IsTruncated                                      bool
		Keys                                             []string `xml:"Contents>Key"`
		Folders                                          []string `xml:"CommonPrefixes>Prefix"`
	}
}

// is checks the status, the code of an error, and some parts of its message.
func (a s3Answer) is(status int, code string, parts ...string) s3Answer {
	a.t.Helper()
	if a.status != status || a.xml.Code != code {
		a.t.Fatalf("got %d %.500s, want %d %s", a.status, a.body, status, code)
	}
	for _, part := range parts {
		if !strings.Contains(a.xml.Message, part) {
			a.t.Errorf("%q lacks %q", a.xml.Message, part)
		}
	}
	return a
}

func (a s3Answer) ok() s3Answer {
	a.t.Helper()
	return a.is(200, "")
}

func (a s3Answer) listed() string { return strings.Join(append(a.xml.Keys, a.xml.Folders...), " ") }
