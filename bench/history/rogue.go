package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"readgate/bench/internal/rig"
)

// The rogue session replaces, deletes and creates so many shards, in a folder that the swarm leaves alone. It also
// replaces one more, which a colleague then changes. No change is a delta, so each makes an old version that could be dropped.
const (
	replaced, deleted, created = 40, 10, 10
	contested                  = replaced + deleted + created
	findWithin                 = 2 * time.Second
)

type rogue struct {
	*bench
	began, ended time.Time
	wanted       [contested + 1]string // what each shard should have in the end; nothing if it should not exist
}

func planName(i int) string { return fmt.Sprint("plans/", i) }

func newContent() string {
	var text strings.Builder
	for text.Len() < 15_000 {
		text.WriteString(rand.Text() + "\n")
	}
	return text.String()
}

// send makes a request, and returns the answer's status and body.
func send(ctx context.Context, client *http.Client, method, url, body string) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	answer, err := client.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(answer.Body)
	return answer.StatusCode, text, err
}

// change reads a shard in a session, and then writes it or, given no content, deletes it.
func (r *rogue) change(ctx context.Context, session string, shard int, content string) error {
	url, method := fmt.Sprintf("%s/s/%s/v1/shards/%s", r.cluster.Nodes[0].URL, session, planName(shard)), http.MethodPut
	if content == "" {
		method = http.MethodDelete
	}
	_, _, readErr := send(ctx, http.DefaultClient, http.MethodGet, url, "")
	status, text, err := send(ctx, http.DefaultClient, method, url, content)
	if err = errors.Join(readErr, err); err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s %s: %s", method, url, text)
	}
	return err
}

func (r *rogue) seed(ctx context.Context) (err error) {
	for i := range r.wanted {
		if i < replaced+deleted || i == contested {
			r.wanted[i] = newContent()
			err = errors.Join(err, r.change(ctx, "author", i, r.wanted[i]))
		}
	}
	return err
}

func (r *rogue) act(ctx context.Context) (err error) {
	r.began = time.Now()
	for i := range r.wanted {
		content := newContent()
		if i >= replaced && i < replaced+deleted {
			content = ""
		}
		err = errors.Join(err, r.change(ctx, "rogue", i, content))
	}
	r.ended, r.wanted[contested] = time.Now(), newContent()
	return errors.Join(err, r.change(ctx, "colleague", contested, r.wanted[contested]))
}

// command runs one of the operator's commands on the rogue session, and returns what it printed.
func (r *rogue) command(ctx context.Context, name string) ([]byte, time.Duration, error) {
	cmd := rig.Pinned(ctx, r.AgentCPUs, r.Program, name, "--url", r.cluster.Nodes[0].URL, "--session", "rogue", "--since", r.began.Format(time.RFC3339))
	cmd.Stderr = os.Stderr
	began := time.Now()
	output, err := cmd.Output()
	return output, time.Since(began), err
}

func (r *rogue) undo(ctx context.Context) error {
	age := time.Since(r.ended).Round(time.Second)
	listed, finding, err := r.command(ctx, "changes")
	if found := bytes.Count(listed, []byte("\n")); err != nil || found != len(r.wanted) {
		return errors.Join(fmt.Errorf("%d of the rogue session's %d changes were found", found, len(r.wanted)), err)
	}
	said, undoing, err := r.command(ctx, "revert")
	if err != nil {
		return fmt.Errorf("revert: %w\n%s", err, said)
	}
	for i, want := range r.wanted {
		status, content, err := send(ctx, http.DefaultClient, http.MethodGet, r.cluster.Nodes[i%r.Nodes].URL+"/s/auditor/v1/shards/"+planName(i), "")
		if err != nil || want == "" && status != http.StatusNotFound || want != "" && string(content) != want {
			return errors.Join(fmt.Errorf("%s is wrong after this:\n%s", planName(i), said), err)
		}
	}
	log.Printf("after %v the rogue session's %d changes were found in %.2f s; %d were undone in %.2f s, and the one that a colleague had built on was left",
		age, len(r.wanted), finding.Seconds(), contested, undoing.Seconds())
	if finding > findWithin {
		return fmt.Errorf("%w: the changes must be found within %v", errMissed, findWithin)
	}
	return nil
}
