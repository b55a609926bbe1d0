package recovery

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	lastTerm, runTerm protocol.Term  = 5, 9
	logEnd            store.Position = 100
)

func newExtent(end store.Position) protocol.Extent {
	return protocol.Extent{End: end, History: protocol.History{{Term: lastTerm}}}
}

// newEvidence describes the discovery of a relay that has rebooted, once all ten named relays have answered.
// The primary has index 0, and the second replica 1.
func newEvidence() Evidence {
	e := Evidence{
		Directories: Directories{Keys: KeysUnverified}, ReadQuorum: protocol.ReadQuorum, AbsenceTolerance: 2, HasHadPeer: true, HasPeer: true,
		Version: protocol.Version{Term: lastTerm, Number: 1}, Ancestry: newExtent(logEnd).History, Local: newExtent(logEnd),
	}
	for index := range protocol.ReplicaCount + protocol.WitnessCount {
		r := Relay{Role: RoleWitness, IsEstablished: true, HasAnswered: true, IsReliable: true, StoredTerm: lastTerm}
		if index < protocol.ReplicaCount {
			r.Role, r.Report = []Role{RolePrimary, RoleReplica}[index], &protocol.Report{State: protocol.CopyComplete, Extent: newExtent(logEnd)}
		}
		e.Relays = append(e.Relays, r)
	}
	return e
}

func (e *Evidence) removeAnswers(indexes ...int) {
	for _, index := range indexes {
		e.Relays[index] = Relay{Role: e.Relays[index].Role, IsEstablished: true}
	}
}

func (e *Evidence) loseMachine() {
	e.Keys, e.DataProblem, e.Local = KeysStale, "the data directory holds no log", protocol.Extent{}
}

// beginFencing gives the run's term to every relay.
func (e *Evidence) beginFencing() {
	e.Term, e.Version = runTerm, protocol.Version{Term: runTerm}
	for index := range e.Relays {
		e.Relays[index].StoredTerm = runTerm
	}
}

func TestDecide(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(e *Evidence)
		step    Step
		loss    Loss
		awaited RelaySet
	}{
		"a crash needs no answer": {
			func(e *Evidence) { e.Keys = KeysCurrent; e.removeAnswers(0, 1, 2, 3, 4, 5, 6, 7, 8, 9) }, StepBeginTerm, LossNone, 0,
		},
		"a clean shutdown needs a read quorum": {
			func(e *Evidence) { e.ClosedTerm = lastTerm; e.removeAnswers(0, 1, 2, 3) }, StepTrustKeys, LossUnproved, 0b1111,
		},
		"a restore tolerates two absent relays": {func(e *Evidence) { e.loseMachine(); e.removeAnswers(1, 2) }, StepBeginTerm, LossNone, 0},
		"but not three":                         {func(e *Evidence) { e.loseMachine(); e.removeAnswers(1, 2, 3) }, StepWait, LossPossible, 0b1110},
		"nor the primary":                       {func(e *Evidence) { e.loseMachine(); e.removeAnswers(0) }, StepWait, LossPossible, 0b1},
		"nor any beside a term that the membership does not know": {
			func(e *Evidence) { e.loseMachine(); e.removeAnswers(2); e.Relays[3].StoredTerm = lastTerm - 1 }, StepWait, LossPossible, 0b100,
		},
		"a lost later membership blocks whoever answers": {
			func(e *Evidence) { e.Relays[2].LostVersion = protocol.Version{Term: lastTerm, Number: 2} }, StepWait, LossPossible, 0,
		},
		"an override beside intact directories has no evidence of a loss": {
			func(e *Evidence) { e.removeAnswers(0); e.Override.IsLossAccepted = true }, StepBeginTerm, LossUnproved, 0b1,
		},
		"a statement stands in for the primary after a reboot": {
			func(e *Evidence) { e.removeAnswers(0, 1, 2); e.Relays[0].Stated = new(newExtent(logEnd)) }, StepBeginTerm, LossNone, 0,
		},
		"the primary's later answer does not void its statement": {
			func(e *Evidence) {
				e.beginFencing()
				e.removeAnswers(1)
				e.Relays[0].Stated, e.Relays[0].Report = new(newExtent(2*logEnd)), &protocol.Report{State: protocol.CopyRetired}
			}, StepWait, LossUnproved, 0b10,
		},
		"an empty log is fetched":        {func(e *Evidence) { e.loseMachine(); e.beginFencing() }, StepFetch, LossNone, 0},
		"a complete log gets its marker": {(*Evidence).beginFencing, StepAppendMarker, LossNone, 0},
	} {
		e := newEvidence()
		test.change(&e)
		if a := Decide(e); a.Step != test.step || a.Loss != test.loss || a.Awaited != test.awaited {
			t.Errorf("%s: step %d, loss %d and awaited %b, expected %d, %d and %b", name, a.Step, a.Loss, a.Awaited, test.step, test.loss, test.awaited)
		}
	}
}
