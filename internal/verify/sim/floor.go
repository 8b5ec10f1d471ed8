package main

import "errors"

const gatewayPackage = "readgate/internal/gateway"

// hideFloor lets package world choose whether gateways show the floor in place of older versions; see faults_vouch.go there.
func (s *sources) hideFloor() error {
	const shown = "return readgate.Shown(max(version, floor))"
	return errors.Join(
		s.apply(edit{gatewayPackage, shown, "if !ShowsFloor { return readgate.Shown(version) }; " + shown}),
		s.add(gatewayPackage, "simulated", "package gateway\n\nvar ShowsFloor bool\n"),
		s.apply(after(worldPackage, "func (w *world) liftQuarantines() {", "showsFloor = &gateway.ShowsFloor;")),
	)
}
