package rotate

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"readgate/internal/base/wait"
	"readgate/internal/cli/admin"
	"readgate/internal/cli/credentials"
	"readgate/internal/cli/enroll"
	"readgate/internal/core/cluster"
	"readgate/internal/node"
	"readgate/internal/server/adminapi"
	"readgate/internal/server/api"
)

// maxSeeds is how many nodes' addresses a new secret has.
const maxSeeds = 5

// A request gets 503 while a connection is being made: to a node that has just started, or after the last step has
// ended those of the old authority. So each is tried this often, with this pause.
const settleTries, settlePause = 20, 250 * time.Millisecond

// A Rotation is one run of the operator's command. A run that fails leaves the cluster serving, and another with the same Dir goes on from there.
type Rotation struct {
	Client  *admin.Client
	Dir     string           // of the new secret, which is made unless it is there
	LeftOut []cluster.NodeID // nodes that are down
	Out     io.Writer

	nodes  []node.Summary
	states []state // of those
	secret *enroll.Secret
}

// Run replaces the cluster's secret.
func (r *Rotation) Run(ctx context.Context) (err error) {
	if r.secret, err = enroll.ReadSecret(filepath.Join(r.Dir, enroll.SecretName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, stage := range []func(context.Context) error{r.survey, r.makeSecret, r.replace, r.retireToken} {
		if err := stage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rotation) members(ctx context.Context) ([]node.Summary, error) {
	var status node.Status
	if err := r.call(ctx, http.MethodGet, "/v1/cluster", nil, &status); err != nil {
		return nil, err
	}
	for _, id := range r.LeftOut {
		if !slices.ContainsFunc(status.Nodes, func(m node.Summary) bool { return m.ID == id && !m.Up }) {
			return nil, fmt.Errorf("--leave-out %d: the cluster has no such node that is down", id)
		}
	}
	if len(status.Nodes) == 0 {
		return nil, errors.New("that node has not found its cluster")
	}
	return slices.DeleteFunc(status.Nodes, func(m node.Summary) bool { return slices.Contains(r.LeftOut, m.ID) }), nil
}

func (r *Rotation) survey(ctx context.Context) (err error) {
	if r.nodes, err = r.members(ctx); err != nil {
		return err
	}
	r.states = make([]state, len(r.nodes))
	return r.onEach(ctx, func(int) step { return step{Action: show} })
}

func (r *Rotation) makeSecret(ctx context.Context) (err error) {
	if r.secret != nil {
		fmt.Fprintf(r.Out, "%s has a secret, so no new one is made.\n", r.Dir)
		return r.secret.CompleteIn(r.Dir)
	}
	latest, seeds := 0, []string(nil)
	for i, s := range r.states {
		latest, seeds = max(latest, s.Latest), append(seeds, r.nodes[i].Address)
	}
	if r.secret, err = enroll.NewSecret(r.states[0].ClusterID, latest+1, seeds[:min(len(seeds), maxSeeds)]...); err != nil {
		return err
	}
	r.secret.NewKeys = true
	if err = r.secret.SaveIn(r.Dir); errors.Is(err, enroll.ErrOccupied) {
		// Another run has been faster. Only the secret in the directory may reach the nodes.
		if theirs, failure := enroll.ReadSecret(filepath.Join(r.Dir, enroll.SecretName)); failure == nil {
			r.secret = theirs
			return r.makeSecret(ctx)
		}
	}
	return err
}

func (r *Rotation) replace(ctx context.Context) error {
	authority, err := r.secret.Signer()
	if err != nil {
		return err
	}
	var certificates [][]byte
	for _, s := range r.states {
		certificate, err := r.certify(authority, s)
		if err != nil {
			return err
		}
		certificates = append(certificates, certificate.Raw)
	}
	next := authority.Certificate().Raw
	for _, stage := range []struct {
		stepOf func(int) step
		done   string
	}{
		{func(int) step { return step{Action: trust, Certificate: next} }, "trust the new authority"},
		{func(i int) step {
			return step{Action: renew, Certificate: certificates[i], AdminToken: r.secret.AdminToken}
		}, "have its certificates, and the new admin token"},
		{func(int) step { return step{Action: finish, Certificate: next} }, "refuse the old authority"},
	} {
		if err := r.onEach(ctx, stage.stepOf); err != nil {
			return err
		}
		fmt.Fprintf(r.Out, "%d nodes %s.\n", len(r.nodes), stage.done)
	}
	if !r.secret.NewKeys {
		fmt.Fprintln(r.Out, "They have kept their own keys. A rotation into a new directory replaces those too.")
	}
	return nil
}

// certify returns a node's certificate from the new authority.
func (r *Rotation) certify(authority *credentials.Authority, s state) (*x509.Certificate, error) {
	present, err := x509.ParseCertificate(s.Certificate)
	switch {
	case err != nil, present.CheckSignatureFrom(authority.Certificate()) == nil:
		return present, err
	case r.secret.NewKeys:
		return authority.Rekey(present, s.NextKey)
	}
	return authority.Renew(present)
}

// onEach has every node take a step. It fails if another has joined meanwhile, since the next step would cut that one off.
func (r *Rotation) onEach(ctx context.Context, stepOf func(int) step) error {
	for i, m := range r.nodes {
		s := stepOf(i)
		s.Node = m.ID
		if err := r.call(ctx, http.MethodPost, path, s, &r.states[i]); err != nil {
			return err
		}
	}
	now, err := r.members(ctx)
	if err == nil && !slices.EqualFunc(now, r.nodes, func(a, b node.Summary) bool { return a.ID == b.ID }) {
		return errors.New("a node has joined or left meanwhile: run the same command again")
	}
	return err
}

// retireToken has every node refuse the earlier admin tokens, even if one is put back into its file.
func (r *Rotation) retireToken(ctx context.Context) error {
	earlier := []string{r.Client.Token()}
	for _, s := range r.states {
		earlier = append(earlier, s.Replaced...)
	}
	earlier = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(earlier))), func(token string) bool { return token == r.secret.AdminToken })
	if len(earlier) == 0 {
		return errors.New("no node knows the old admin token, so that has not been retired: run the same command with it")
	}
	r.Client = r.Client.WithToken(r.secret.AdminToken)
	for _, token := range earlier {
		if err := r.call(ctx, http.MethodPost, "/v1/admin/tokens/retire", adminapi.Retirement{Secret: token}, nil); err != nil {
			return fmt.Errorf("an earlier admin token has not been retired: %w", err)
		}
	}
	return nil
}

// call sends a request with the old admin token, or with the new one if the node has taken that.
func (r *Rotation) call(ctx context.Context, method, path string, in, out any) error {
	for tries := 1; ; tries++ {
		err := r.Client.Call(ctx, method, path, in, out)
		if statusOf(err) == http.StatusUnauthorized && r.secret != nil {
			err = r.Client.WithToken(r.secret.AdminToken).Call(ctx, method, path, in, out)
		}
		if statusOf(err) != http.StatusServiceUnavailable || tries == settleTries || !wait.For(ctx, settlePause) {
			return err
		}
	}
}

func statusOf(err error) int {
	if p, refused := errors.AsType[*api.Problem](err); refused {
		return p.Status
	}
	return 0
}
