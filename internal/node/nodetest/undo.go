package nodetest

import (
	"cmp"
	"context"
	"strconv"

	"readgate/internal/core/delivery"
	"readgate/internal/core/event"
	"readgate/internal/gateway"
)

func callID(text string) event.CallID { return event.CallID(must(strconv.Atoi(cmp.Or(text, "0")))) }

func (r *request) cancel(ctx context.Context) ([]string, error) {
	return nil, r.gateway.Cancel(ctx, r.session, callID(r.words[1]))
}

func (r *request) watch() *gateway.Watch {
	watch, _ := r.open.LoadOrStore(r.session, new(gateway.Watch))
	return watch.(*gateway.Watch)
}

// leaveOpen writes an answer, and leaves its fate to drop.
func (r *request) leaveOpen(ctx context.Context, d *gateway.Delivery) error {
	if err := d.Write(ctx, r.gateway, nil, delivery.Route{}, func() delivery.Write { return delivery.Whole }); err != nil {
		return err
	}
	var announcement gateway.Announcement
	announcement.Add(d)
	announcement.Send(r.gateway)
	d.Settle(r.gateway, r.watch())
	return nil
}

func (r *request) drop(context.Context) ([]string, error) {
	r.watch().End(r.gateway, delivery.Reset)
	return nil, nil
}
