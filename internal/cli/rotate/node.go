// Package rotate replaces a running cluster's secret: its authority, its first admin token, and the nodes' keys.
//
// The operator's command takes all nodes through the steps of package credentials, by way of any one node.
// The new authority's key never leaves the operator's machine.
package rotate

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"readgate"
	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/access"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
	"readgate/internal/server/httpapi"
)

// path takes a POST of a step, and answers with a state.
const path = "/v1/admin/rotation"

type action string

const (
	show   action = "show"
	trust  action = "trust"
	renew  action = "renew"
	finish action = "finish"
)

// A step is what one node is asked to do. Certificates are in DER.
type step struct {
	Node   cluster.NodeID `json:"node"`
	Action action         `json:"action"`
	// Certificate is the node's new one for renew, and otherwise the new authority's.
	Certificate []byte `json:"certificate,omitempty"`
	AdminToken  string `json:"admin_token,omitempty"`
}

// A state is a node's after a step.
type state struct {
	ClusterID   string `json:"cluster"`
	Certificate []byte `json:"certificate"`
	Latest      int    `json:"latest"` // generation that it trusts
	Refusal     string `json:"refusal,omitempty"`
	// NextKey is the key that it can take, and Replaced are the admin tokens that it has had.
	NextKey  ed25519.PublicKey `json:"next_key,omitempty"`
	Replaced []string          `json:"replaced,omitempty"`
}

// Mount has a node take steps, and pass them on to others. The keyring is nil if the node has no identity.
func Mount(server *httpapi.Server, n *node.Node, keys *enroll.Keyring, logger *slog.Logger) {
	server.Admin.MountJSON("POST "+path, func(r *http.Request) (any, error) {
		if keys == nil {
			return nil, api.Problemf(api.BadRequest, "This cluster has no secret, since its nodes run without --identity.")
		}
		return passOn(n, r)
	})
	server.Admin.RestsOn(adminapi.Basis{WithoutBarrier: true, Changed: adminapi.Named}, "POST "+path) // a step names its certificate
	if keys != nil {
		n.OnRotation((&keeper{keys, server, logger}).answer)
	}
}

func passOn(n *node.Node, r *http.Request) (*state, error) {
	if grant := access.GrantOf(r.Context()); grant == nil || !grant.IsFirst() {
		return nil, api.Problemf(api.Forbidden, "Only the first admin token may rotate the cluster's secret: send the one in admin.token.")
	} else if err := grant.Check(r.Context()); err != nil {
		return nil, err
	}
	var s step
	if err := json.NewDecoder(r.Body).Decode(&s); err != nil {
		return nil, api.Problemf(api.BadRequest, "That is no step of a rotation: use readgate cluster rotate.")
	}
	adminapi.Note(r, "step", s.Action, "for", s.Node)
	m := n.Map()
	if m == nil || m.Node(s.Node) == nil {
		return nil, api.Problemf(api.NotFound, "There is no node %d: run the command again.", s.Node)
	}
	question, _ := json.Marshal(s) // it was just decoded
	answer, err := n.Rotate(r.Context(), m.Node(s.Node).Address, question)
	if err != nil {
		return nil, api.Problemf(readgate.Unavailable, "Node %d does not answer: start it, or leave it out.", s.Node)
	}
	after := new(state)
	if err := json.Unmarshal(answer, after); err != nil || after.Refusal == "" {
		return after, err
	}
	return nil, api.Problemf(api.BadRequest, "Node %d cannot %s: %s.", s.Node, s.Action, after.Refusal)
}

// A keeper changes one node's credentials.
type keeper struct {
	keys   *enroll.Keyring
	server *httpapi.Server
	logger *slog.Logger
}

func (k *keeper) answer(question []byte) ([]byte, error) {
	var s step
	if err := json.Unmarshal(question, &s); err != nil {
		return nil, err
	}
	if err := k.take(s); err != nil {
		return json.Marshal(state{Refusal: err.Error()})
	}
	replaced, err := k.keys.ReplacedTokens()
	if err != nil {
		return json.Marshal(state{Refusal: err.Error()})
	}
	own := k.keys.Identity()
	if s.Action != show {
		k.logger.Info("rotating the cluster's secret", "step", s.Action, "generation", credentials.Generation(own.Trusted[0]), "authorities", len(own.Trusted))
	}
	return json.Marshal(state{ClusterID: own.ClusterID, Certificate: own.Certificate.Raw, Latest: own.Latest(), NextKey: k.keys.NextKey(), Replaced: replaced})
}

func (k *keeper) take(s step) error {
	if own := k.keys.Identity().Node; s.Node != own {
		return fmt.Errorf("node %d answers at its address", own)
	}
	certificate, err := x509.ParseCertificate(s.Certificate)
	switch {
	case s.Action == show:
		return nil
	case err != nil:
		return err
	case s.Action == trust:
		return k.keys.Trust(certificate)
	case s.Action == finish:
		return k.keys.Finish(certificate)
	case s.Action != renew || s.AdminToken == "":
		return errors.New("that is no step of a rotation")
	}
	if err := k.keys.Renew(certificate, s.AdminToken); err != nil {
		return err
	}
	k.server.Admin.ReplaceAdminToken(s.AdminToken)
	return nil
}
