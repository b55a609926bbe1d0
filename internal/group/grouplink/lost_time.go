package grouplink

import (
	"maps"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

// A virtual machine that is restored with its memory has the files, marks and boot ID that it had, so nothing on it shows what it has
// forgotten. But its uptime has stood still while the others' went on. Each new link therefore compares the two, before any frame leaves.
const (
	minLostTime = time.Second
	// The uptimes of two machines drift apart by at most one part in driftDivisor. A further handshake every renewalInterval bounds that.
	driftDivisor    = 1000
	renewalInterval = 10 * time.Minute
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

// compareUptimes precedes a link. No other one begins before Config.HandleLostTime has returned.
func (n *Network) compareUptimes(id layout.MachineID, latest UptimePair) {
	u := &n.uptimes
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if lost := u.pairs[id].computeLostTime(n.config.ReadUptime(), latest.Other); lost >= minLostTime {
		n.config.HandleLostTime(lost)
		clear(u.pairs) // the other machines would show the same loss again
	}
	n.storeUptimesLocked(id, latest)
}

func (n *Network) storeUptimesLocked(id layout.MachineID, latest UptimePair) {
	n.uptimes.pairs[id] = latest
	n.config.SaveUptimes(maps.Clone(n.uptimes.pairs))
}

// renewUptimes runs until the link ends. A restore ends it within outageRoundTrip, so a difference that it outlasts is only a clock's correction.
func (p *peer) renewUptimes(link *Link, machine Machine) {
	for n := p.network; clock.Sleep(link.lifetime, renewalInterval); {
		connection, err := p.openConnection(machine) // a failure only leaves the allowance for drift larger
		closeLanes([laneCount]laneConnection{connection})
		if err == nil && clock.Sleep(link.lifetime, outageRoundTrip) {
			n.uptimes.mutex.Lock()
			n.storeUptimesLocked(machine.ID, connection.uptimes)
			n.uptimes.mutex.Unlock()
		}
	}
}
