package gateway

import (
	"cmp"
	"context"

	"readgate"
	"readgate/internal/core/event"
	"readgate/internal/gateway/part"
	"readgate/internal/replica"
)

// FetchTaken makes the read that answers an accepted take. If the shard or line has changed since, the document
// does not exist and there is no receipt: the session has then read the take's version, like a HEAD.
func (g *Gateway) FetchTaken(ctx context.Context, begun Committing, outcome *readgate.Outcome) (readgate.ShownDocument, Receipt, error) {
	t := &begun.parts.teller
	taken := cmp.Or(t.line, &event.Fact{Subject: readgate.Subject{Name: outcome.Taken}})
	request := ReadRequest{Session: t.in.Session, Named: t.request.named, Proxied: t.request.proxied, Shard: taken.Subject.Name, Question: taken.Subject.Question, Call: t.call, Senders: t.request.source.Senders(), Arrived: t.arrived}
	doc, receipt, err := g.Read(ctx, request)
	if err == nil && t.mayBeEarlierAgents(ctx, &receipt, outcome.Position) {
		g.retract(receipt, event.KindWithdrawn)
		request.Head = true
		doc, receipt, err = g.Read(ctx, request)
	}
	if err != nil {
		return readgate.ShownDocument{}, Receipt{}, errUnavailable // any other refusal would say that nothing was done
	}
	if receipt.again.Version == outcome.Position || part.Holds(taken.Answer, receipt.read.Answer) {
		return doc, receipt, nil
	}
	g.retract(receipt, event.KindWithdrawn)
	return readgate.ShownDocument{}, Receipt{}, t.tell(ctx, event.Read{Fact: taken, Outcome: outcome.Position})
}

// mayBeEarlierAgents reports whether the session may have had a reset between the take's arrival and the record of its answer.
// That answer then goes to an agent whose memory is gone, and must let the next one write nothing (rule 7).
func (t *teller) mayBeEarlierAgents(ctx context.Context, answer *Receipt, decided readgate.Position) bool {
	arrived := t.request.judgedFrom()
	if t.request.hasOutcome() { // a replay is not judged, and so has no span
		arrived = max(t.request.span.From(), t.g.Sequencer.ReachedBy(t.request.g.firstByte(&t.request.span)))
	}
	if answer.decided == decided { // any reset came before the take was decided, and so is in its view
		return arrived < t.request.view.Reset
	}
	view, err := t.g.Partitions.View(ctx, replica.ViewRequest{Session: t.request.session, AtLeast: answer.again.First})
	return err != nil || arrived < view.Reset
}
