package history

import (
	"testing"
	"time"
)

func TestPhasesSeparateTheTailFromTheTypicalMessage(t *testing.T) {
	const count = 200
	load := newWorkload(count, 10, 100)
	load.Trace[count-1].Recipient = carol
	s := newScript(load, nil)
	for number := range Number(count) {
		s.latency = 10 * time.Millisecond
		s.save(number)
		if s.latency = 20 * time.Millisecond; number == count-1 {
			s.latency = 3 * time.Second
		}
		s.receive(number)
	}
	summary, err := s.FinishShard(time.Hour, 0)
	if err != nil {
		t.Fatal(err)
	}
	phases := mergePhases([]*Summary{summary}).Phases
	if saved, seen := phases[PhaseSaved], phases[PhaseSeen]; int(saved.P99) != 10 || int(seen.P99) != 20 || seen.HalfFinished != 2 || seen.AllFinished != 4.99 {
		t.Errorf("the phases are %+v, expected 10 and 20 ms, and relays that finish after 2 and 4.99 s", phases)
	}
	if notified := phases[PhaseNotified]; notified.P50 != Infinite || notified.AllFinished != 0 {
		t.Errorf("the last phase is %+v, expected no notice", notified)
	}
	if relays := MergeRelayTimes([]*Summary{summary, summary}); relays[0].SlowFrom != 2 || relays[1].SlowTo != 0 || relays[2].SlowTo != 2 || relays[0].Messages != 2*count {
		t.Errorf("the relays have %+v, %+v and %+v, expected each summary's slow message from the first to the last", relays[0], relays[1], relays[2])
	}
}
