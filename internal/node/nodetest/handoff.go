package nodetest

import (
	"context"
	"fmt"

	"readgate"
	"readgate/internal/gateway"
)

func (r *request) launching() gateway.ResetRequest {
	request := gateway.ResetRequest{Session: r.session, Key: r.options["key"], Arrived: r.sentAt(), HungUp: r.connect()}
	if r.options["scope"] == "commit" {
		request.Scope = readgate.ScopeCommit
	}
	return request
}

func subjects(names []string) []readgate.Subject {
	list := []readgate.Subject{}
	for _, name := range names {
		list = append(list, readgate.Subject{Name: name, Listing: readgate.ValidPrefix(name)})
	}
	return list
}

func (r *request) copy(ctx context.Context) ([]string, error) {
	request := gateway.CopyRequest{ResetRequest: r.launching(), From: r.words[1]}
	if len(r.words) > 2 {
		request.Only = subjects(r.words[2:])
	}
	outcome, err := r.gateway.Copy(ctx, request)
	answer := []string{"copied", fmt.Sprint(outcome.Copied.Reads)}
	if outcome.Copied.Pruned {
		answer = append(answer, "pruned")
	}
	if outcome.Replayed {
		answer = append(answer, "replayed")
	}
	return answer, err
}

// offer returns what a rejection shows: each content, after the version that a diff would start from.
func (r *request) offer(ctx context.Context, finished gateway.Committing, outcome *readgate.Outcome) (shown []string) {
	id := r.gateway.Offer(ctx, finished, outcome, gateway.OfferRequest{Unasked: r.options["unasked"] != "", Render: func(changes []gateway.Change) bool {
		shown = []string{"shows"}
		for _, c := range changes {
			text := shortened.Replace(string(c.Now.Content))
			if !c.Now.Exists {
				text = "absent"
			} else if c.Held.Exists {
				text = r.label(readgate.Position(c.Held.Version)) + ">" + text
			}
			shown = append(shown, text)
		}
		return true
	}})
	if id == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offers[r.options["offer"]] = id
	return shown
}
