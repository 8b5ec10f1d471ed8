package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// secure restarts the nodes with TLS, with tokens required and in their zones, and issues the
// agents a token. It starts them itself, so that it works with every
// build, whatever flags that build's "readgate up" has.
func (c *comparison) secure(ctx context.Context, cl *cluster, program string) error {
	cl.caFile, cl.adminToken = filepath.Join(cl.Dir, "tls.pem"), "rg_"+rand.Text()
	tokenFile := filepath.Join(cl.Dir, "admin.token")
	if err := errors.Join(writeCertificate(cl.caFile), os.WriteFile(tokenFile, []byte(cl.adminToken), 0o600)); err != nil {
		return err
	}
	cl.Halt()
	for i := range cl.Nodes {
		n := &cl.Nodes[i]
		n.URL = strings.Replace(n.URL, "http://", "https://", 1)
		n.Command = append(n.Command, "--tls-cert="+cl.caFile, "--tls-key="+cl.caFile, "--tokens=required", "--admin-token-file="+tokenFile)
		if c.zones > 0 {
			n.Command = append(n.Command, fmt.Sprintf("--zone=%c", 'a'+i%c.zones))
		}
		if err := c.StartNode(ctx, cl.Cluster, i); err != nil {
			return err
		}
	}
	for i := range cl.Nodes {
		if err := cl.awaitReady(ctx, i); err != nil {
			return err
		}
	}
	if err := cl.awaitRest(ctx); err != nil {
		return err
	}
	issue := exec.CommandContext(ctx, program, "token", "issue", "agents", "--write", "/", "--reset",
		"--url", cl.Nodes[0].URL, "--ca", cl.caFile, "--token", cl.adminToken)
	secret, err := issue.Output()
	if err != nil {
		return fmt.Errorf("issuing a token: %w", err)
	}
	cl.swarmArgs = []string{"--ca", cl.caFile, "--token", strings.TrimSpace(string(secret))}
	described, err := json.Marshal(cl.Cluster.Cluster)
	if err != nil {
		return err
	}
	return os.WriteFile(cl.File(), described, 0o600)
}

// writeCertificate puts a self-signed certificate for loopback, and its key, in one file.
func writeCertificate(path string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(0, 0, 7)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret})...)
	return os.WriteFile(path, text, 0o600)
}
