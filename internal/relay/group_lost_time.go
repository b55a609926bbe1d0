package relay

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/layout"
)

type uptimePairs = map[layout.MachineID]grouplink.UptimePair

func (m *groupMachine) readUptime() clock.BootTime {
	return clock.BootTime{BootID: uint32(m.bootID), Milliseconds: uint64(m.host.platform.Clock.ReadRawUptime().Milliseconds())}
}

// findUptimesPath returns that of a file beside the members' marks, so that it lasts as long as they do.
func (m *groupMachine) findUptimesPath() (string, error) {
	marks := newVolatileMarks(m.host.platform.VolatileDirectory)
	return fmt.Sprint(marks.getPath(m.getRelayID()), ".uptimes.", m.settings.Self.ID), marks.ensureDirectory()
}

// loadUptimes returns nil unless an earlier process has saved some.
func (m *groupMachine) loadUptimes() (pairs uptimePairs) {
	if path, err := m.findUptimesPath(); err == nil {
		if encoded, err := os.ReadFile(path); err != nil || json.Unmarshal(encoded, &pairs) != nil {
			return nil
		}
	}
	return pairs
}

// saveUptimes ignores a failure, which the marks in the same directory report.
func (m *groupMachine) saveUptimes(pairs uptimePairs) {
	if path, err := m.findUptimesPath(); err == nil {
		encoded, _ := json.Marshal(pairs) // this type always encodes
		_ = atomicfile.WriteBytes(path, encoded, 0o600)
	}
}

// handleLostTime is grouplink.Config.HandleLostTime.
func (m *groupMachine) handleLostTime(lost time.Duration) {
	m.host.logger.Warn("this machine's uptime has fallen behind the others', as after a restore of its memory; it votes again once all voters have answered", "lost_time", lost)
	members := []*groupMember{m.roster}
	for _, shard := range m.shards {
		members = append(members, shard.member.Load())
	}
	for _, member := range members {
		if member != nil {
			member.RunStep(func(_ clock.Instant, member *group.Member) { member.Rejoin() })
		}
	}
}
