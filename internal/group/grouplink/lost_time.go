package grouplink

import (
	"maps"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

// A virtual machine that is restored with its memory has the files, marks and boot ID that it had, so nothing on it shows what it has
// forgotten. But its uptime has stood still while the others' went on. Each handshake therefore compares the two, before any frame leaves.
const (
	minLostTime = time.Second
	// The uptimes of two machines drift apart by at most one part in driftDivisor. A further handshake every comparisonInterval bounds that.
	driftDivisor       = 1000
	comparisonInterval = 10 * time.Minute
)

// UptimePair says that another machine's uptime had not exceeded Other when this machine's was Own.
type UptimePair struct{ Own, Other clock.BootTime }

// greeting answers the Machine with which a connection begins. An earlier release sends no Uptime.
type greeting struct {
	Machine
	Uptime clock.BootTime `json:"uptime,omitzero"`
}

// uptimePairs has the latest UptimePair of each machine.
type uptimePairs struct {
	mutex sync.Mutex
	pairs map[layout.MachineID]UptimePair
}

// computeLostTime returns by how much the other uptime has certainly outrun the own one, which is now, or 0 if either machine has rebooted.
// A delay of the network or of a process cannot raise the result.
func (p UptimePair) computeLostTime(now, other clock.BootTime) time.Duration {
	if now.BootID == 0 || other.BootID == 0 || now.BootID != p.Own.BootID || other.BootID != p.Other.BootID {
		return 0
	}
	elapsed := int64(other.Milliseconds - p.Other.Milliseconds)
	return time.Duration(elapsed-elapsed/driftDivisor-int64(now.Milliseconds-p.Own.Milliseconds)) * time.Millisecond
}

// compareUptimes takes the answer to a request that left at sentAt. No other handshake ends before Config.HandleLostTime has returned.
func (n *Network) compareUptimes(sentAt clock.BootTime, answer greeting) {
	u := &n.uptimes
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if lost := u.pairs[answer.ID].computeLostTime(n.config.ReadUptime(), answer.Uptime); lost >= minLostTime {
		n.config.HandleLostTime(lost)
		clear(u.pairs) // the other machines would show the same loss again
	}
	u.pairs[answer.ID] = UptimePair{sentAt, answer.Uptime}
	n.config.SaveUptimes(maps.Clone(u.pairs))
}

// repeatComparisons runs until the link ends.
func (p *peer) repeatComparisons(link *Link, machine Machine) {
	for clock.Sleep(link.lifetime, comparisonInterval) {
		connection, _ := p.openConnection(machine) // a failure only leaves the allowance for drift larger
		closeLanes([laneCount]laneConnection{connection})
	}
}
