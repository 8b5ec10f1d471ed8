package node_test

import "testing"

func TestRepeatedCreateThatMeetsAnOutageIsNotHeldToALaterRefusal(t *testing.T) {
	playOn(t, []int{3, 6}, nil, func(s *stage) {
		s.Run(`ann put a ann + put b ann => accepted v1
			bob put a bob => unread_target a
			bob put b bob => unread_target b
			ann delete a + delete b => accepted v2`)
		_, other := s.refuseInAnOutage("bob put a bob key=k")
		s.on(other, "sleep 5s", "bob put a bob key=k => accepted v3")
	})
}
