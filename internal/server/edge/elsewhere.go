package edge

// sendElsewhere ends an agent's connection to a node that cannot serve, since a balancer picks a node only for a new one.
// An answer that shows a read is spared: a close by the node would hide whether it was taken. So is one with requests behind it.
func sendElsewhere(x *Exchange) {
	if unfit := x.server.Unfit; unfit == nil || !unfit() || x.Event.Kind == KindAdmin || x.Event.Kind == KindPublic {
		return
	}
	if x.Caller.Delivery.Pending() {
		return
	}
	if x.Req.LookBehind(); !x.conn.Followed() {
		x.Req.MakeLast()
	}
}
