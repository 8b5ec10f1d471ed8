package access

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"

	"readgate/internal/base/wait"
)

// An issuer's public keys are kept in the table, beside each trust in it. So a node needs no issuer for a
// key that any node has seen, even after a restart. A node that finds other keys there writes them to the table.

const (
	// renewKeysEvery bounds how long a key is honoured once its issuer has withdrawn it.
	renewKeysEvery = 5 * time.Minute
	// minRenewalGap bounds the load that JWTs with unknown keys can put on an issuer.
	minRenewalGap = time.Second
	issuerTimeout = 2 * time.Second
	maxKeysBytes  = 256 << 10
)

// A keySet is an issuer's public keys for signatures, in an order of its own.
type keySet []jose.JSONWebKey

func (s keySet) encode() json.RawMessage {
	text, _ := json.Marshal(jose.JSONWebKeySet{Keys: s}) // keys that have been decoded always encode
	return text
}

// among returns those of the keys that another set has too.
func (s keySet) among(other keySet) keySet {
	return slices.DeleteFunc(slices.Clone(s), func(key jose.JSONWebKey) bool {
		return !slices.ContainsFunc(other, func(o jose.JSONWebKey) bool { return bytes.Equal(keySet{o}.encode(), keySet{key}.encode()) })
	})
}

// fetchKeys returns an issuer's keys. It has none once it has withdrawn its last.
func fetchKeys(ctx context.Context, issuer, ca string) (keySet, error) {
	ctx, cancel := briefly(ctx, issuerTimeout)
	defer cancel()
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}
	if ca != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(ca))
	}
	client := &http.Client{Transport: transport, CheckRedirect: func(r *http.Request, _ []*http.Request) error { return checkSecure(r.URL.String()) }}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, client), issuer)
	if err != nil {
		return nil, err
	}
	var found struct {
		URL string `json:"jwks_uri"`
	}
	if err := errors.Join(provider.Claims(&found), checkSecure(found.URL)); err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, found.URL, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var answer struct{ Keys json.RawMessage } // which may be null, but not absent
	var listed []json.RawMessage
	if response.StatusCode != http.StatusOK || json.NewDecoder(io.LimitReader(response.Body, maxKeysBytes)).Decode(&answer) != nil || json.Unmarshal(answer.Keys, &listed) != nil {
		return nil, fmt.Errorf("%s answered %s, with no set of keys", found.URL, response.Status)
	}
	set := keySet{}
	for _, text := range listed { // RFC 7517 has keys of unknown kinds passed over
		if key := (jose.JSONWebKey{}); key.UnmarshalJSON(text) == nil && key.IsPublic() && key.Use != "enc" {
			set = append(set, jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID})
		}
	}
	slices.SortStableFunc(set, func(a, b jose.JSONWebKey) int { return strings.Compare(a.KeyID, b.KeyID) })
	return set, nil
}

// renewals has one fetch of each issuer's keys under way at a time.
type renewals struct {
	flights singleflight.Group
	began   sync.Map // when the last one did, by the trust's ID
}

// renewKeys returns once the table has the keys that a trust's issuer has had since a time.
func (j *jwts) renewKeys(ctx context.Context, t *trusted, since time.Time) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case r := <-j.renewals.flights.DoChan(t.ID, func() (any, error) { return j.renewNow(t) }):
			if !r.Val.(time.Time).Before(since) {
				return r.Err
			}
		}
	}
}

func (j *jwts) renewNow(t *trusted) (began time.Time, _ error) {
	if last, ok := j.renewals.began.Load(t.ID); ok {
		time.Sleep(time.Until(last.(time.Time).Add(minRenewalGap)))
	}
	began = time.Now()
	j.renewals.began.Store(t.ID, began)
	ctx, cancel := context.WithTimeout(context.Background(), 2*issuerTimeout)
	defer cancel()
	keys, err := fetchKeys(ctx, t.Trust.Issuer, t.Trust.CA)
	if err != nil || bytes.Equal(keys.encode(), t.Keys) {
		return began, err
	}
	store := func(keys keySet) error {
		return j.store.update(ctx, func(d *draft) error { return d.setKeys(t.ID, keys.encode()) })
	}
	err = store(keys)
	if left := keys.among(t.keys.Keys); errors.Is(err, errTableFull) && len(left) < len(t.keys.Keys) { // to withdraw a key takes no room
		err = errors.Join(err, store(left))
	}
	return began, err
}

func (d *draft) setKeys(id string, keys json.RawMessage) error {
	i := d.find(id)
	if i < 0 {
		return ErrUnknownToken
	}
	if d.roomBytes += len(d.Entries[i].Keys); d.roomBytes < len(keys) {
		d.roomBytes -= len(d.Entries[i].Keys)
		return errTableFull
	}
	d.Entries[i].Keys, d.roomBytes = keys, d.roomBytes-len(keys)
	return nil
}

// followIssuers renews the keys of every trust that is in force, until ctx ends.
func (j *jwts) followIssuers(ctx context.Context) {
	for wait.For(ctx, renewKeysEvery) {
		cached, now := j.store.cache.Load(), time.Now()
		for _, t := range cached.trusts {
			if _, err := cached.lookUp(digest(t.SHA256), now); err != nil {
				continue
			}
			if err := j.renewKeys(ctx, t, now); err != nil && ctx.Err() == nil {
				j.store.Logger.Warn("cannot renew an issuer's keys; those that are known still work", "issuer", t.Trust.Issuer, "error", err)
			}
		}
	}
}
