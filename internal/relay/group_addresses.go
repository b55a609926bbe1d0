package relay

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
)

// A machine states its address whenever it dials another, which needs that one's address. Two machines that have each been
// down while the other joined or moved have neither. So every report lists the machines to which its sender has a link.

func (m *groupMachine) listLinkedMachines() []grouplink.Machine {
	return slices.DeleteFunc(m.links.ListMachines(), func(machine grouplink.Machine) bool { return m.links.FindLink(machine.ID) == nil })
}

// adoptReportedAddresses has a goroutine of its own, because it waits for the keys directory.
func (m *groupMachine) adoptReportedAddresses() {
	for clock.SleepUntilTick(m.host.running, reportInterval) {
		for _, report := range m.view.Load().reports {
			for _, machine := range report.LinkedMachines {
				if err := m.links.AddReportedMachine(machine); err != nil {
					m.host.logger.Warn("the address of a machine of the group was not saved", "machine", machine.Name, "error", err)
				}
			}
		}
	}
}
