package overlay

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const peerListVersion = 1

// PeerList names the relays that host the nearest neighbours of a relay's accounts, those with the most first, and for a
// bulk relay then those of its far and follow entries. It says nothing about any account,
// and is valid on any machine. A relay that starts with its earlier list dials these at once.
type PeerList []ListedPeer

// ListedPeer is an element of a PeerList.
type ListedPeer struct {
	relayAddress
	nearestCount uint32 // of its entries in the active epoch
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (l PeerList) MarshalBinary() ([]byte, error) {
	data := binary.AppendUvarint([]byte{peerListVersion}, uint64(len(l)))
	for _, listed := range l {
		data = binary.LittleEndian.AppendUint32(wire.AppendEndpoint(append(data, listed.relay[:]...), listed.endpoint), listed.nearestCount)
	}
	return appendChecksum(data), nil
}

func appendChecksum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// openChecksummed returns a reader of what follows the first byte in a result of appendChecksum.
func openChecksummed(data []byte, version byte) (reader wire.Reader, isIntact bool) {
	body := data[:max(len(data)-crc32.Size, 0)]
	reader = wire.NewReader(body)
	isIntact = reader.Uint8() == version && binary.LittleEndian.Uint32(data[len(body):]) == crc32.ChecksumIEEE(body)
	return reader, isIntact
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. After an error the list is unchanged.
func (l *PeerList) UnmarshalBinary(data []byte) error {
	reader, isIntact := openChecksummed(data, peerListVersion)
	if !isIntact {
		return errors.New("the peer list is damaged, or has an unknown version")
	}
	decoded := make(PeerList, reader.Count(len(identity.RelayID{})))
	for index := range decoded {
		reader.Fill(decoded[index].relay[:])
		decoded[index].endpoint, decoded[index].nearestCount = reader.Endpoint(), reader.Uint32()
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	*l = decoded
	return nil
}

// HasSamePeers reports whether other has the same relays at the same endpoints, in any order.
func (l PeerList) HasSamePeers(other PeerList) bool {
	addresses := make(map[relayAddress]bool, len(l))
	for _, listed := range l {
		addresses[listed.relayAddress] = true
	}
	return len(l) == len(other) && !slices.ContainsFunc(other, func(listed ListedPeer) bool { return !addresses[listed.relayAddress] })
}

// ListPeers returns Config.FormerPeers for the relay's next run. It is empty until the relay has joined, and includes
// the peers whose entries are dormant.
func (o *Overlay) ListPeers() (list PeerList) {
	if !o.IsJoined() {
		return nil
	}
	isBulk := o.accounts.countAccounts() >= minBulkAccountCount
	for _, listed := range o.hosts.byID {
		counts := o.views.getActiveCounts(listed)
		if isListed := counts[entryNearest] > 0 || isBulk && counts[entryFar]+counts[entryFollow] > 0; isListed && !listed.isForgotten && !listed.isDistrusted() {
			address := listed.address
			if listed.peer != nil {
				address = o.dialer.getPeerAddress(listed.peer)
			}
			list = append(list, ListedPeer{address, uint32(counts[entryNearest])})
		}
	}
	list.sortByNearestCount()
	return list
}

func (l PeerList) sortByNearestCount() {
	slices.SortStableFunc(l, func(a, b ListedPeer) int { return cmp.Compare(b.nearestCount, a.nearestCount) })
}

// ListRelays returns the IDs of the peers, in the same order.
func (l PeerList) ListRelays() []identity.RelayID {
	relays := make([]identity.RelayID, len(l))
	for index, listed := range l {
		relays[index] = listed.relay
	}
	return relays
}
