package metrics

import "readgate/internal/gateway/admission"

func (s scrape) admission(controller *admission.Controller) {
	if controller == nil {
		return
	}
	load := controller.Load()
	s.gauge("admission_waiting_new", "Requests that wait to begin an attempt.", int64(load.Newcomers))
	s.gauge("admission_waiting_begun", "Usual requests of attempts under way that wait for room.", int64(load.Begun))
	s.gauge("admission_work_bytes", "The usual work in progress.", load.WorkBytes)
	s.gauge("admission_room_bytes", "The work at which new attempts wait.", load.RoomBytes)
}
