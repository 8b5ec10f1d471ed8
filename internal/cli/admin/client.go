// Package admin is the HTTP client that the operator's commands share.
package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"readgate/internal/base/textfile"
	"readgate/internal/server/api"
	"readgate/internal/server/operator"
)

// A Client talks to one node. A refusal comes back as an *api.Problem.
type Client struct {
	base    string
	token   string
	key     string // see Once
	http    *http.Client
	command *command // see ForCommand
}

// New returns a client for the node at baseURL. The token may be empty, and so
// may caFile, the PEM file of the authority behind the node's certificate.
func New(baseURL, token, caFile string) (*Client, error) {
	if u, err := url.Parse(baseURL); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("the node's URL must look like http://host:port or https://host:port")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 256 // for commands that work in parallel
	transport.DialContext = impatient(transport.DialContext)
	if caFile != "" {
		pem, err := textfile.Read(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
		}
	}
	token = strings.TrimSpace(strings.TrimPrefix(token, "\ufeff"))
	return &Client{base: strings.TrimRight(baseURL, "/"), token: token, http: &http.Client{Transport: transport, CheckRedirect: followIfSame}}, nil
}

// followIfSame follows a redirect only if the same request is to be made of another host or scheme. After a 301 or 302 a
// write would become a GET, whose answer passes for success. Another path may be a login page, which passes for a shard.
func followIfSame(next *http.Request, earlier []*http.Request) error {
	const maxRedirects = 10
	if first := earlier[0]; len(earlier) > maxRedirects || next.Method != first.Method || next.URL.RequestURI() != first.URL.RequestURI() {
		return http.ErrUseLastResponse
	}
	return nil
}

// Once returns a client for one write, which is applied once however often it or a proxy sends the request.
func (c *Client) Once() *Client {
	once := *c
	once.key = rand.Text()
	return &once
}

// Token returns the one that the client sends.
func (c *Client) Token() string { return c.token }

// WithToken returns a client that sends another.
func (c *Client) WithToken(token string) *Client {
	other := *c
	other.token = token
	return &other
}

// Beside returns a client like c for another node. It fails for a bad URL, and for one that would give up TLS.
func (c *Client) Beside(baseURL string) (other *Client, ok bool) {
	u, err := url.Parse(baseURL)
	other = new(*c)
	other.base = strings.TrimRight(baseURL, "/")
	return other, err == nil && u.Host != "" && (u.Scheme == "https" || strings.HasPrefix(strings.ToLower(c.base), u.Scheme+":"))
}

// Close ends the client's idle connections, for which a node that stops would wait.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Call sends in as JSON and decodes the answer into out. Either may be nil.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return err
		}
	}
	resp, err := c.Open(ctx, method, path, nil, &body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if out == nil {
		_, err = io.Copy(io.Discard, resp.Body)
		return err
	}
	return json.NewDecoder(resp.Body).Decode(out)
}

// Open sends a request and returns its answer, if that is a success. The path
// is percent-encoded, and may have a query. A command's body must be a *bytes.Reader or a *bytes.Buffer, since it may be sent again.
// The caller closes the answer's.
func (c *Client) Open(ctx context.Context, method, path string, header http.Header, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, body)
	if err != nil {
		return nil, withoutURL(err)
	}
	// Query encoders write a space as a plus sign, which a node refuses where it could mean either.
	req.URL.RawQuery = strings.ReplaceAll(req.URL.RawQuery, "+", "%20")
	if header != nil {
		req.Header = header.Clone()
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	if c.key != "" {
		req.Header.Set(operator.CommandKeyHeader, c.key)
	}
	resp, err := c.command.do(c.http, req)
	if err != nil {
		return nil, fmt.Errorf("no answer from %s: %w", req.URL.Host, withoutURL(err))
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp, nil
	}
	defer resp.Body.Close()
	if to, err := resp.Location(); err == nil {
		// The rest of the location may hold a token.
		return nil, fmt.Errorf("%s answered %s, with a redirect to %s://%s, and nothing was done: give a node's own URL", req.URL.Host, resp.Status, to.Scheme, to.Host)
	}
	problem := new(api.Problem)
	if err := json.NewDecoder(resp.Body).Decode(problem); err != nil || problem.Code == "" {
		return nil, fmt.Errorf("%s answered %s", req.URL.Host, resp.Status)
	}
	return nil, problem
}

// withoutURL keeps a token in the base URL out of error messages.
func withoutURL(err error) error {
	if e, ok := errors.AsType[*url.Error](err); ok {
		return e.Err
	}
	return err
}
