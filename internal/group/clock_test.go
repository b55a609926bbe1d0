package group

import (
	"testing"
	"time"
)

func TestClockOutlastsLeadersAndRestarts(t *testing.T) {
	w := newWorld(t, 1)
	w.roundTrip = 80 * time.Millisecond
	w.startGroup(3)
	expected := w.waitForLeader().member.GetClock()
	for round := range 6 {
		leader := w.waitForLeader()
		leader.losePower()
		w.runFor(time.Duration(round) * 300 * time.Millisecond)
		leader.start()
		w.runFor(5 * time.Second)
		for _, m := range w.machines {
			if actual := m.member.GetClock(); actual.ID == 0 || actual.ID != expected.ID || actual.StartedAt.Sub(expected.StartedAt).Abs() > time.Second/2 {
				t.Fatalf("round %d: member %d has the clock %+v, expected %+v", round, m.id, actual, expected)
			}
		}
	}
	for _, m := range w.machines {
		m.losePower()
	}
	for _, m := range w.machines {
		m.start()
	}
	if actual := w.waitForLeader().member.GetClock(); actual.ID == 0 || actual.ID == expected.ID {
		t.Errorf("the clock is %+v after all members have lost power, expected a new one", actual)
	}
}
