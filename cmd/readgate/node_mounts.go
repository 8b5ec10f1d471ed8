package main

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"readgate/internal/core/cluster"
	"readgate/internal/server/httpapi"
)

// configureFixedURLs passes on the settings for agents whose URLs cannot be changed.
func (o *nodeOptions) configureFixedURLs(c *httpapi.Config) error {
	c.ShardMounts = slices.Clone(o.mounts.parsed)
	for _, text := range o.postReplaces {
		named, err := httpapi.ParseShardMount(text)
		i := slices.IndexFunc(c.ShardMounts, func(m httpapi.ShardMount) bool { return m.Host == named.Host && m.Path == named.Path })
		if err != nil || i < 0 {
			return fmt.Errorf("--post-replaces: %q is not the path of a --mount", text)
		}
		c.ShardMounts[i].PostReplaces = true
	}
	if o.rules[cluster.SessionFrom] == cluster.SourceNames[cluster.FromCertificate] && o.tlsClientCA == "" {
		return errors.New("--session-from certificate needs --tls-client-ca")
	}
	own, err := url.Parse(o.url)
	if err != nil {
		return fmt.Errorf("--advertise-url: %w", err)
	}
	c.OwnHost = own.Host
	return nil
}

// A mountsValue is the values of --mount, which may also be joined by commas.
type mountsValue struct {
	texts  []string
	parsed []httpapi.ShardMount
}

func (*mountsValue) Type() string               { return "[host]/path[=folder]" }
func (m *mountsValue) String() string           { return strings.Join(m.texts, ",") }
func (m *mountsValue) GetSlice() []string       { return m.texts }
func (m *mountsValue) Append(text string) error { return m.Set(text) }

func (m *mountsValue) Replace(texts []string) error {
	*m = mountsValue{}
	return m.Set(strings.Join(texts, ","))
}

func (m *mountsValue) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		mount, err := httpapi.ParseShardMount(text)
		if err != nil {
			return err
		}
		for _, other := range m.parsed {
			if other.Host == mount.Host && other.Path == mount.Path {
				return fmt.Errorf("%s%s is mounted twice", mount.Host, mount.Path)
			}
		}
		m.texts, m.parsed = append(m.texts, text), append(m.parsed, mount)
	}
	return nil
}
