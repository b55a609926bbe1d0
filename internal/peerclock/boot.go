package peerclock

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// A peer that keeps running can measure a relay's reboot without any calendar clock. Each query follows an
// announcement of the relay's uptime. The peer continues that uptime on its own monotonic clock, and reports
// it when the relay announces another boot.

const (
	// A reading is a boot ID and the milliseconds since that boot. An announcement has one after the protocol
	// byte. A report has a count and that many. Earlier versions ignore frames of these sizes.
	readingSize      = 12
	announcementSize = 1 + readingSize
	reportHeaderSize = 2

	maxAnnouncementsPerRelay = 4
	maxAnnouncements         = 1024
)

// announcement is a boot of a peer.
type announcement struct {
	relay identity.RelayID
	boot  clock.Boot
}

// bootReport is an earlier boot of this relay, according to the peer at endpoint.
type bootReport struct {
	endpoint netip.AddrPort
	boot     clock.Boot
}

// SetBoot enables announcements. It must precede the first link.
func (c *Clock) SetBoot(boot clock.Boot) { c.boot = boot }

// FindEarlierBoot returns the boot with that ID on this run's clock, or the zero Boot if no peer has reported it. It takes
// the earliest report, because a delayed announcement makes one later. The result is confirmed if all reports agree,
// and they are from two peers or from the only one that has answered.
func (c *Clock) FindEarlierBoot(id uint32) (boot clock.Boot, isConfirmed bool) {
	var first bootReport
	var earliest, latest clock.Instant
	isConfirmed = len(c.samples) == 1
	for _, report := range c.reports {
		if report.boot.ID != id {
			continue
		}
		if first.boot.ID == 0 {
			first, earliest, latest = report, report.boot.StartedAt, report.boot.StartedAt
		}
		isConfirmed = isConfirmed || report.endpoint != first.endpoint
		earliest, latest = min(earliest, report.boot.StartedAt), max(latest, report.boot.StartedAt)
	}
	return clock.Boot{ID: first.boot.ID, StartedAt: earliest}, isConfirmed && first.boot.ID != 0 && latest <= earliest.Add(tolerance)
}

func (c *Clock) sendAnnouncement(now clock.Instant, peer link.Peer) {
	if c.boot.ID != 0 {
		c.links.Send(now, peer, appendReading([]byte{byte(link.ProtocolClock)}, now, c.boot))
	}
}

func (c *Clock) handleAnnouncement(now clock.Instant, peer link.Peer, frame []byte) {
	announced := announcement{c.links.Info(peer).Relay, decodeReading(now, frame[1:])}
	report := []byte{byte(link.ProtocolClock), 0}
	for _, stored := range c.announcements {
		if stored.relay == announced.relay && stored.boot.ID != announced.boot.ID {
			report = appendReading(report, now, stored.boot)
			report[1]++
		}
	}
	if len(report) > reportHeaderSize {
		c.links.Send(now, peer, report)
	}
	c.storeAnnouncement(announced)
}

// storeAnnouncement keeps announcements of one boot that disagree, so that their report is unconfirmed, until two in a
// row agree. Either one was delayed, or a monotonic clock was stopped or rewound with its virtual machine.
func (c *Clock) storeAnnouncement(added announcement) {
	isSameBoot := func(stored announcement) bool { return stored.relay == added.relay && stored.boot.ID == added.boot.ID }
	var indexes []int
	isRepeated := false
	for index, stored := range c.announcements {
		if stored.relay == added.relay {
			indexes = append(indexes, index)
			isRepeated = isSameBoot(stored) && stored.boot.StartedAt.Sub(added.boot.StartedAt).Abs() <= tolerance
		}
	}
	switch {
	case isRepeated:
		c.announcements = slices.DeleteFunc(c.announcements, isSameBoot)
	case len(indexes) == maxAnnouncementsPerRelay:
		c.announcements = slices.Delete(c.announcements, indexes[0], indexes[0]+1)
	case len(c.announcements) == maxAnnouncements:
		c.announcements = slices.Delete(c.announcements, 0, 1)
	}
	c.announcements = append(c.announcements, added)
}

func isReport(frame []byte) bool {
	return len(frame) > reportHeaderSize && frame[1] <= maxAnnouncementsPerRelay && len(frame) == reportHeaderSize+int(frame[1])*readingSize
}

// handleReport dates the readings at queriedAt, so that the round trip cannot delay a notice.
func (c *Clock) handleReport(queriedAt clock.Instant, peer link.Peer, frame []byte) {
	endpoint := c.links.Info(peer).Endpoint
	c.reports = slices.DeleteFunc(c.reports, func(old bootReport) bool { return old.endpoint == endpoint })
	for reading := range slices.Chunk(frame[reportHeaderSize:], readingSize) {
		c.reports = append(c.reports, bootReport{endpoint, decodeReading(queriedAt, reading)})
	}
	c.reports = c.reports[max(0, len(c.reports)-sampleCount*maxAnnouncementsPerRelay):]
}

func appendReading(frame []byte, now clock.Instant, boot clock.Boot) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(frame, boot.ID), boot.ConvertToBootTime(now).Milliseconds)
}

func decodeReading(readAt clock.Instant, reading []byte) clock.Boot {
	uptime := time.Duration(binary.LittleEndian.Uint64(reading[4:])) * time.Millisecond
	return clock.Boot{ID: binary.LittleEndian.Uint32(reading), StartedAt: readAt.Add(-uptime)}
}
