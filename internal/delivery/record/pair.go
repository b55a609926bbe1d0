package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// The flags of a stored pair.
const (
	pairHasAutoRetry uint8 = 1 << iota
	pairHasSaveTimes       // each dedup.Accepted has SavedAt and MayBeLost, which earlier versions did not store
	pairHasFence
	pairHasShortRetention
	pairFlagsLimit
)

// The values of a stored dedup.Accepted's MayBeLost and IsFromEarlierVersion.
const (
	acceptedIsSaved uint8 = iota
	acceptedMayBeLost
	acceptedIsFromEarlierVersion
	acceptedKindLimit
)

func encodeAcceptedKind(accepted dedup.Accepted) uint8 {
	switch {
	case accepted.IsFromEarlierVersion:
		return acceptedIsFromEarlierVersion
	case accepted.MayBeLost:
		return acceptedMayBeLost
	}
	return acceptedIsSaved
}

func (r *Record) appendPair(buffer []byte) []byte {
	buffer = r.Pair.Newest.Append(r.Pair.Floor.Append(r.Pair.Watermark.Append(append(buffer, r.Peer[:]...))))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(r.Pair.Lineage)), r.Pair.FirstEpoch)
	flags := pairHasSaveTimes
	if r.Pair.HasAutoRetry {
		flags |= pairHasAutoRetry
	}
	if r.Pair.MissingRetentionSeconds > 0 {
		flags |= pairHasShortRetention
	}
	if r.Pair.Fence.IsZero() {
		buffer = append(buffer, flags)
	} else {
		buffer = r.Pair.Fence.Append(append(buffer, flags|pairHasFence))
	}
	if flags&pairHasShortRetention != 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, r.Pair.MissingRetentionSeconds)
	}
	for _, accepted := range r.Pair.Accepted {
		buffer = append(accepted.Sequence.Append(buffer), accepted.ID[:]...)
		buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(accepted.SavedAt)), encodeAcceptedKind(accepted))
	}
	return buffer
}

func (r *Record) readPair(reader *wire.Reader, foundVersion uint8) {
	reader.Fill(r.Peer[:])
	r.Pair = dedup.State{
		Watermark: protocol.ReadSequence(reader), Floor: protocol.ReadSequence(reader),
		Newest: protocol.ReadTimestamp(reader), Accepted: r.Pair.Accepted[:0],
	}
	var flags uint8
	if foundVersion > 1 {
		r.Pair.Lineage, r.Pair.FirstEpoch, flags = identity.Lineage(reader.Uvarint()), reader.Uvarint(), readEnum(reader, pairFlagsLimit)
	}
	r.Pair.HasAutoRetry = flags&pairHasAutoRetry != 0
	if flags&pairHasFence != 0 {
		r.Pair.Fence = protocol.ReadSequence(reader)
	}
	if flags&pairHasShortRetention != 0 {
		r.Pair.MissingRetentionSeconds = reader.Uint32()
	}
	for reader.Len() > 0 {
		accepted := dedup.Accepted{Sequence: protocol.ReadSequence(reader)}
		reader.Fill(accepted.ID[:])
		kind := acceptedIsFromEarlierVersion
		if flags&pairHasSaveTimes != 0 {
			accepted.SavedAt, kind = dedup.SaveTime(reader.Uint32()), readEnum(reader, acceptedKindLimit)
		} else {
			accepted.SavedAt = dedup.NewSaveTime(r.Pair.Newest)
		}
		accepted.MayBeLost, accepted.IsFromEarlierVersion = kind != acceptedIsSaved, kind == acceptedIsFromEarlierVersion
		r.Pair.Accepted = append(r.Pair.Accepted, accepted)
	}
}
