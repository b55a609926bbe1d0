package overlay

import (
	"encoding/binary"
	"errors"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// routeSnapshotVersion is the first byte of an encoded RouteSnapshot. It differs from that of a PeerList.
const routeSnapshotVersion = 0x81

// RouteSnapshot is a copy of the active epoch's entries, with which a successor forwards until it has rebuilt its own.
type RouteSnapshot struct {
	epoch   heldEpoch
	hosts   []identity.RelayTag // by route.Host, less 1
	entries []byte              // in ring order: an account's index in 4 bytes, and its route.Host as a varint
}

// RouteRevision changes with the entries that a RouteSnapshot needs most. It is the zero value while there is none to take.
type RouteRevision struct {
	tag          epoch.Tag
	ringRevision uint64
	entryCount   int
}

// GetRouteRevision returns the zero value unless this is a bulk relay that has built its ring.
func (o *Overlay) GetRouteRevision() RouteRevision {
	if v := o.views.active; v != nil && v.isBuilt && v.members.isBulk() && v.provisional.inherited == nil {
		return RouteRevision{v.epoch.Tag, o.ringRevision, v.table.routes.Len()}
	}
	return RouteRevision{}
}

// SnapshotChangedRoutes returns a snapshot and its revision, or nil and known if there is no other to take.
func (o *Overlay) SnapshotChangedRoutes(known RouteRevision) (*RouteSnapshot, RouteRevision) {
	if revision := o.GetRouteRevision(); revision != known && revision != (RouteRevision{}) {
		return o.SnapshotRoutes(), revision
	}
	return nil, known
}

// SnapshotRoutes returns Config.FormerRoutes for a successor, in about 10 ns an entry. GetRouteRevision must not be zero.
func (o *Overlay) SnapshotRoutes() *RouteSnapshot {
	v := o.views.active
	snapshot := &RouteSnapshot{epoch: v.describeEpoch(), entries: make([]byte, 0, 5*v.table.routes.Len())}
	numbers, numbersByRelay := make([]route.Host, len(o.hosts.byID)), map[identity.RelayTag]route.Host{}
	for id, listed := range o.hosts.byID {
		if listed == nil || listed.isForgotten || listed.isDistrusted() {
			continue
		}
		tag := listed.address.relay.Tag() // which a host shares with its predecessor
		if numbersByRelay[tag] == 0 {
			snapshot.hosts = append(snapshot.hosts, tag)
			numbersByRelay[tag] = route.Host(len(snapshot.hosts))
		}
		numbers[id] = numbersByRelay[tag]
	}
	for entry := range walkFromCursor(&v.table.routes, 0) {
		if entry.Host == route.Self || numbers[entry.Host] != 0 {
			snapshot.entries = binary.AppendUvarint(binary.LittleEndian.AppendUint32(snapshot.entries, uint32(entry.Account)), uint64(numbers[entry.Host]))
		}
	}
	return snapshot
}

// buildTable returns a table in which no host is bound, or nil unless s is a valid snapshot of ring.
func (s *RouteSnapshot) buildTable(ring *epochRing) *route.Table {
	if s.epoch != ring.describeEpoch() {
		return nil
	}
	table, reader := &route.Table{}, wire.NewReader(s.entries)
	for batch := make([]route.Entry, 0, 256); reader.Len() > 0; batch = batch[:0] {
		for len(batch) < cap(batch) && reader.Len() > 0 {
			account, id := graph.Index(reader.Uint32()), reader.Uvarint()
			if reader.Err() != nil || !ring.hasAccount(account) || id > uint64(len(s.hosts)) {
				return nil
			}
			batch = append(batch, route.Entry{Account: account, Host: route.Host(id)})
		}
		for index := range batch { // a loop of its own, so that the cache misses overlap
			batch[index].Address = ring.getAddress(batch[index].Account)
		}
		if !table.AppendEntries(batch) {
			return nil
		}
	}
	return table
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s *RouteSnapshot) MarshalBinary() ([]byte, error) {
	data := append(make([]byte, 0, 32+8*len(s.hosts)+len(s.entries)), routeSnapshotVersion)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, uint64(s.epoch.tag)), s.epoch.digest)
	data = binary.AppendUvarint(data, uint64(len(s.hosts)))
	for _, tag := range s.hosts {
		data = binary.LittleEndian.AppendUint64(data, uint64(tag))
	}
	return appendChecksum(append(data, s.entries...)), nil
}

// ParseRouteSnapshot returns a snapshot that refers to data.
func ParseRouteSnapshot(data []byte) (*RouteSnapshot, error) {
	reader, isIntact := openChecksummed(data, routeSnapshotVersion)
	if !isIntact {
		return nil, errors.New("the route snapshot is damaged, or has an unknown version")
	}
	parsed := &RouteSnapshot{epoch: heldEpoch{tag: epoch.Tag(reader.Uint64()), digest: reader.Uint64()}}
	parsed.hosts = make([]identity.RelayTag, reader.Count(8))
	for index := range parsed.hosts {
		parsed.hosts[index] = identity.RelayTag(reader.Uint64())
	}
	parsed.entries = reader.Rest()
	return parsed, reader.Finish()
}
