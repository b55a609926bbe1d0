package overlay

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A successor that has inherited a RouteSnapshot and each of its peers resume their entries for each other, as after a pause.
// Each sends one resumptionFrame, which shows what has changed between the two since the snapshot:
//
//   - They resume unless either may have an entry for an account that the other has ceased to host, apart from those that
//     the successor withdraws. A relay's revision rises with each change of its accounts, and starts at a random number, so
//     that two runs share none. Both ends decide alike. Otherwise they exchange, as after a restart without a snapshot.
//   - In an epoch in which their pairs of nearest neighbours differ, the successor exchanges in any case, and agrees again
//     each slot with that peer that could hide an account.
//
// So the age of a snapshot costs only time.

// revisionRange describes the accounts of a relay.
type revisionRange struct {
	removed uint64 // the revision of the last removal, or else the first of the run
	latest  uint64
}

// revisionMemory describes the entries that lead to a relay. It is zero until that has sent a revisionFrame.
type revisionMemory struct {
	heard  uint64 // the last revision that it has sent, after its withdrawals
	gained uint64 // heard, when the last entry was made
}

// covers reports whether the entries that memory describes are all among the accounts that r describes.
func (r revisionRange) covers(memory revisionMemory) bool {
	return memory.heard != 0 && r.removed <= memory.heard && memory.gained <= r.latest
}

// epochAgreement is the sum of hashPair over the slots that two relays have agreed in one epoch.
type epochAgreement struct {
	tag    epoch.Tag
	digest uint32
}

// hashPair has the same result at both ends of an agreement.
func hashPair(own, neighbour graph.Index, direction side) uint32 {
	if direction == counterclockwise {
		own, neighbour = neighbour, own
	}
	var pair [8]byte
	binary.LittleEndian.PutUint64(pair[:], uint64(own)<<32|uint64(neighbour))
	return uint32(xxhash.Sum64(pair[:]))
}

// revisionFrame follows each hello and its withdrawals.
type revisionFrame struct{ revision uint64 }

func (f revisionFrame) appendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, byte(kindRevision)), f.revision)
}

// resumptionFrame precedes the first hello of a link.
type resumptionFrame struct {
	isInherited  bool // what the sender knows of the receiver is from a snapshot
	isRemembered bool // the sender has dormant entries for the receiver, which memory describes
	accounts     revisionRange
	memory       revisionMemory
	agreements   []epochAgreement
}

func (f *resumptionFrame) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(append(buffer, byte(kindResumption)), f.isInherited), f.isRemembered)
	for _, revision := range [...]uint64{f.accounts.removed, f.accounts.latest, f.memory.heard, f.memory.gained} {
		buffer = binary.LittleEndian.AppendUint64(buffer, revision)
	}
	return appendList(buffer, f.agreements, func(buffer []byte, agreed epochAgreement) []byte {
		return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, uint64(agreed.tag)), agreed.digest)
	})
}

func readResumption(reader *wire.Reader) *resumptionFrame {
	return &resumptionFrame{
		reader.Bool(), reader.Bool(), revisionRange{reader.Uint64(), reader.Uint64()}, revisionMemory{reader.Uint64(), reader.Uint64()},
		readList(reader, maxHelloEpochs, func(reader *wire.Reader) epochAgreement {
			return epochAgreement{epoch.Tag(reader.Uint64()), reader.Uint32()}
		}),
	}
}

// resumptionFrames are those of one link, until its first hello. Either may be nil.
type resumptionFrames struct{ own, other *resumptionFrame }

// hasInheritedEnd reports whether either end knows the other from a snapshot.
func (f resumptionFrames) hasInheritedEnd() bool {
	return f.own != nil && f.other != nil && (f.own.isInherited || f.other.isInherited)
}

func (f resumptionFrames) canResume() bool {
	return f.hasInheritedEnd() &&
		(!f.own.isRemembered || f.other.accounts.covers(f.own.memory)) && (!f.other.isRemembered || f.own.accounts.covers(f.other.memory))
}

// listDifferingEpochs returns those that both frames list, with different agreements.
func (f resumptionFrames) listDifferingEpochs() (tags []epoch.Tag) {
	if f.own == nil || f.other == nil {
		return nil
	}
	for _, own := range f.own.agreements {
		if slices.ContainsFunc(f.other.agreements, func(other epochAgreement) bool { return other.tag == own.tag && other.digest != own.digest }) {
			tags = append(tags, own.tag)
		}
	}
	return tags
}

// listAgreements returns those with a host as of when it was last live, since a repair around it tells it nothing. other may be nil.
func (s *viewSet) listAgreements(other *host) (agreements []epochAgreement) {
	if other != nil && other.lastAgreements != nil {
		return other.lastAgreements
	}
	for _, v := range s.views[:min(len(s.views), maxHelloEpochs)] {
		if v.isAnnounced {
			agreements = append(agreements, epochAgreement{v.epoch.Tag, v.slots.getAgreementDigest(other)})
		}
	}
	return agreements
}

// describeResumption returns what this relay has for a relay whose link has ended. remembered may be nil.
func (s *viewSet) describeResumption(remembered *host) *resumptionFrame {
	described := &resumptionFrame{accounts: s.announcer.revisions, agreements: s.listAgreements(remembered)}
	if remembered != nil {
		described.isRemembered, described.memory = true, remembered.memory
		if described.isInherited = remembered.isInherited(); described.isInherited {
			described.accounts = remembered.inheritedRevisions
		}
	}
	return described
}
