package relay

import (
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A group is upgraded one machine at a time, and every machine replays what any leader writes. So its leaders write a version
// of the records only once each machine has stated that it reads it. A machine states that whenever it connects, and the
// others save it with its address, so one that is down counts with the release that it last ran.

func getReadableVersion(machine grouplink.Machine) record.Version {
	return max(record.BaseVersion, record.Version(machine.RecordVersion))
}

// findRecordVersion returns the latest version that all machines read. An empty list is of a machine that does not know its group yet.
func findRecordVersion(machines []grouplink.Machine) record.Version {
	if len(machines) == 0 {
		return record.BaseVersion
	}
	version := record.LatestVersion
	for _, machine := range machines {
		version = min(version, getReadableVersion(machine))
	}
	return version
}

// getRecordVersion is node.Config.GetRecordVersion.
func (m *groupMachine) getRecordVersion() record.Version { return m.view.Load().recordVersion }

// checkRecordVersion refuses a joining machine that could not replay the group's logs.
func (m *groupMachine) checkRecordVersion(joining grouplink.Machine) error {
	if readable, written := getReadableVersion(joining), m.getRecordVersion(); readable < written {
		return message.Refuse(message.CodeConflict, "the group writes records of version %d, and this machine reads only version %d; install the group's release, and repeat the command", written, readable)
	}
	return nil
}
