package overlay

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// routeSnapshotVersion is the first byte of an encoded RouteSnapshot. It differs from that of a PeerList.
const routeSnapshotVersion = 0x82

// RouteSnapshot is a copy of a bulk relay's hosts, entries and slots, which a successor inherits.
type RouteSnapshot struct {
	getEncoding func() []byte // with its version and checksum
}

// snapshotContent is a decoded RouteSnapshot. Its entries and slots number the hosts from 1.
type snapshotContent struct {
	revision   uint64
	accountIDs []byte // back to back: all for which a peer may have an entry
	views      []viewSnapshot
	hosts      []*host
}

type viewSnapshot struct {
	epoch         heldEpoch
	isBuilt       bool
	hasFarEntries bool
	spacing       int64
	entries       []byte // in ring order: an account's index in 4 bytes, and a varint of its host and flags
	slots         []byte // for each member: its index, and for each side the neighbour, its host and searchedLevels
}

const flagBitCount = 4 // of route.Flags

// RouteRevision changes with what a RouteSnapshot needs most. It is the zero value while there is none to take.
type RouteRevision struct {
	tag                            epoch.Tag
	ringRevision, accountsRevision uint64
	heardCount                     uint64
	entryCount, hostCount          int
	stageCount                     int // of all views: that they exist, are built, and have their far entries
}

// hostsPerTolerableChange keeps a successor's further exchanges to about one in that many peers.
const hostsPerTolerableChange = 100

// IsNear reports whether a snapshot of the earlier revision former serves a successor almost as well as one of r.
// Among thousands of peers, some link or entry changes every second.
func (r RouteRevision) IsNear(former RouteRevision) bool {
	changeCount := r.ringRevision - former.ringRevision + r.heardCount - former.heardCount + uint64(max(r.entryCount-former.entryCount, former.entryCount-r.entryCount))
	return r.tag == former.tag && r.accountsRevision == former.accountsRevision && r.stageCount == former.stageCount && changeCount*hostsPerTolerableChange < uint64(r.hostCount)
}

// GetRouteRevision returns the zero value unless this is a bulk relay that has published its accounts.
func (o *Overlay) GetRouteRevision() RouteRevision {
	v := o.views.active
	if v == nil || !v.isAnnounced || !v.members.isBulk() || !v.members.areAllPublished() || o.views.hasUnloadedInheritance() {
		return RouteRevision{}
	}
	revision := RouteRevision{v.epoch.Tag, o.ringRevision, o.announcer.revisions.latest, o.hosts.heardCount, 0, len(o.hosts.byID) - len(o.hosts.freeIDs), 0}
	for _, held := range o.views.views {
		revision.entryCount += held.table.routes.Len()
		revision.stageCount += 1 + countTrue(held.isBuilt) + countTrue(held.far.hasFinished)
	}
	return revision
}

// SnapshotChangedRoutes returns a snapshot and its revision, or nil and known if there is no other to take.
func (o *Overlay) SnapshotChangedRoutes(known RouteRevision) (*RouteSnapshot, RouteRevision) {
	if revision := o.GetRouteRevision(); revision != known && revision != (RouteRevision{}) {
		return o.SnapshotRoutes(), revision
	}
	return nil, known
}

// SnapshotRoutes returns Config.FormerRoutes for a successor. GetRouteRevision must not be zero. It copies the tables,
// and leaves their encoding to the first use of the result, which need not hold the node.
func (o *Overlay) SnapshotRoutes() *RouteSnapshot {
	var hosts []*host
	numbers := make([]route.Host, len(o.hosts.byID))
	for id, listed := range o.hosts.byID {
		if listed != nil && !listed.isDistrusted() && (listed.peer != nil || o.hosts.departed[listed.address.relay] == listed) {
			hosts = append(hosts, listed)
			numbers[id] = route.Host(len(hosts))
		}
	}
	var views []*view
	var encoders []func([]byte) []byte
	head := binary.LittleEndian.AppendUint64([]byte{routeSnapshotVersion}, o.announcer.revisions.latest)
	head = appendSection(slices.Grow(head, len(identity.AccountID{})*(len(o.accounts.ids)+1)), o.appendAccountIDs)
	size := len(head)
	for _, v := range o.views.views[:min(len(o.views.views), maxHelloEpochs)] {
		if v.isAnnounced {
			views, encoders = append(views, v), append(encoders, v.copyForSnapshot(numbers))
			size += 7*v.table.routes.Len() + 20*len(v.members.accounts)
		}
	}
	tail := appendList(make([]byte, 0, 80*len(hosts)), hosts, func(data []byte, listed *host) []byte { return o.appendHost(data, listed, views) })
	return &RouteSnapshot{sync.OnceValue(func() []byte {
		data := append(make([]byte, 0, size+len(tail)), head...)
		data = appendList(data, encoders, func(data []byte, appendView func([]byte) []byte) []byte { return appendView(data) })
		return appendChecksum(append(data, tail...))
	})}
}

// appendSection appends the size of what appendBody appends, in 4 bytes, and then that.
func appendSection(data []byte, appendBody func([]byte) []byte) []byte {
	start := len(data)
	data = appendBody(append(data, 0, 0, 0, 0))
	binary.LittleEndian.PutUint32(data[start:], uint32(len(data)-start-4))
	return data
}

func readSection(reader *wire.Reader) []byte {
	size := reader.Uint32()
	if uint64(size) > uint64(reader.Len()) {
		reader.Fail()
		return nil
	}
	return reader.Next(int(size))
}

func (o *Overlay) appendAccountIDs(data []byte) []byte {
	hasRemovedIDs := len(o.accounts.ids) != o.accounts.countAccounts()
	for _, id := range o.accounts.ids {
		if !hasRemovedIDs || o.accounts.byID[id] != nil {
			data = appendAccountID(data, id)
		}
	}
	for _, id := range o.listUnsentWithdrawals() {
		data = appendAccountID(data, id)
	}
	return data
}

// copyForSnapshot returns the function that appends the view as it is now, without the entries and slots of the hosts that have no number.
func (v *view) copyForSnapshot(numbers []route.Host) func([]byte) []byte {
	held, entries, members, slots := v.describeEpoch(), v.table.routes.CopyEntries(), slices.Clone(v.members.accounts), slices.Clone(v.slots.slots)
	head := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(held.tag)), held.digest)
	head = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(head, v.isBuilt || v.wasBuilt), v.far.hasFinished), uint64(v.selector.spacing))
	appendEntries := func(data []byte) []byte {
		for entry := range entries {
			if entry.Host == route.Self || numbers[entry.Host] != 0 {
				data = binary.LittleEndian.AppendUint32(data, uint32(entry.Account))
				data = binary.AppendUvarint(data, uint64(numbers[entry.Host])<<flagBitCount|uint64(entry.Flags))
			}
		}
		return data
	}
	appendSlots := func(data []byte) []byte {
		for index, saved := range slots {
			if id := slotID(index); id.getSide() == 0 {
				data = binary.LittleEndian.AppendUint32(data, uint32(members[id.getMember()]))
			}
			if saved.flags&^slotPassive != 0 || saved.host != route.Self && numbers[saved.host] == 0 {
				saved.account = noAccount
			}
			data = binary.AppendUvarint(binary.LittleEndian.AppendUint32(data, uint32(saved.account)), uint64(numbers[saved.host]))
			data = binary.AppendUvarint(data, uint64(saved.searchedLevels))
		}
		return data
	}
	return func(data []byte) []byte {
		return appendSection(appendSection(append(data, head...), appendEntries), appendSlots)
	}
}

func (o *Overlay) appendHost(data []byte, listed *host, views []*view) []byte {
	quota, described := listed.requestedQuota, o.views.describeResumption(listed)
	if listed.peer != nil {
		quota = listed.peer.requestedQuota
	}
	data = appendRelayAddress(data, listed.address)
	data = binary.LittleEndian.AppendUint64(data, listed.memory.heard)
	latest := o.announcer.revisions.latest
	for _, number := range [...]uint64{
		listed.memory.heard - listed.memory.gained, latest - described.accounts.latest, latest - described.accounts.removed,
		uint64(listed.accountCount), uint64(quota), uint64(listed.verifiedCount), uint64(o.views.getActiveCounts(listed)[entryNearest]),
	} {
		data = binary.AppendUvarint(data, number)
	}
	for _, v := range views {
		var digest uint32
		for _, agreed := range described.agreements {
			if agreed.tag == v.epoch.Tag {
				digest = agreed.digest
			}
		}
		data = binary.AppendUvarint(data, uint64(digest))
	}
	return data
}

// decode also returns the hosts that had nearest entries, in no order.
func (s *RouteSnapshot) decode() (content snapshotContent, peers PeerList, err error) {
	encoded := s.getEncoding()
	reader := wire.NewReader(encoded[1 : len(encoded)-crc32.Size])
	readCount := func() int { return int(min(reader.Uvarint(), math.MaxInt32)) }
	content.revision, content.accountIDs = reader.Uint64(), readSection(&reader)
	content.views = readList(&reader, maxHelloEpochs, func(reader *wire.Reader) viewSnapshot {
		return viewSnapshot{
			heldEpoch{tag: epoch.Tag(reader.Uint64()), digest: reader.Uint64()}, reader.Bool(), reader.Bool(), max(int64(readCount()), spacingUnit),
			readSection(reader), readSection(reader),
		}
	})
	content.hosts = make([]*host, reader.Count(len(identity.RelayID{})))
	for index := range content.hosts {
		read := &host{address: readRelayAddress(&reader), memory: revisionMemory{heard: reader.Uint64()}}
		read.memory.gained = read.memory.heard - reader.Uvarint()
		read.inheritedRevisions.latest, read.inheritedRevisions.removed = content.revision-reader.Uvarint(), content.revision-reader.Uvarint()
		read.accountCount, read.requestedQuota, read.verifiedCount = readCount(), int32(readCount()), uint8(min(readCount(), probationClaimCount))
		if nearestCount := readCount(); nearestCount > 0 {
			peers = append(peers, ListedPeer{read.address, uint32(nearestCount)})
		}
		read.lastAgreements = make([]epochAgreement, len(content.views))
		for position, saved := range content.views {
			read.lastAgreements[position] = epochAgreement{saved.epoch.tag, uint32(reader.Uvarint())}
		}
		content.hosts[index] = read
	}
	if len(content.accountIDs)%len(identity.AccountID{}) != 0 {
		reader.Fail()
	}
	return content, peers, reader.Finish()
}

// visitEntries passes on batches of the saved entries with their addresses, until one is invalid in ring. Their hosts are numbers of the snapshot.
func (s viewSnapshot) visitEntries(ring *epochRing, visit func([]route.Entry)) {
	reader, minAngle := wire.NewReader(s.entries), uint64(0)
	for batch := make([]route.Entry, 0, 256); reader.Len() > 0; batch = batch[:0] {
		for len(batch) < cap(batch) && reader.Len() > 0 {
			account, packed := graph.Index(reader.Uint32()), reader.Uvarint()
			if reader.Err() != nil || !ring.hasAccount(account) {
				return
			}
			batch = append(batch, route.Entry{Account: account, Host: route.Host(packed >> flagBitCount), Flags: route.Flags(packed & (1<<flagBitCount - 1))})
		}
		for index := range batch { // a loop of its own, so that the cache misses overlap
			batch[index].Address = ring.getAddress(batch[index].Account)
		}
		for _, entry := range batch {
			if uint64(entry.Address.Angle) < minAngle {
				return
			}
			minAngle = uint64(entry.Address.Angle) + 1
		}
		visit(batch)
	}
}

// MarshalBinary implements encoding.BinaryMarshaler. The caller must not modify the result.
func (s *RouteSnapshot) MarshalBinary() ([]byte, error) { return s.getEncoding(), nil }

// ParseRouteSnapshot returns a snapshot that refers to data.
func ParseRouteSnapshot(data []byte) (*RouteSnapshot, error) {
	if _, isIntact := openChecksummed(data, routeSnapshotVersion); !isIntact {
		return nil, errors.New("the route snapshot is damaged, or has an unknown version")
	}
	return &RouteSnapshot{func() []byte { return data }}, nil
}
