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
	pairHasCutoff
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

func appendPair(buffer []byte, sender identity.AccountID, pair *dedup.State) []byte {
	buffer = pair.Newest.Append(pair.Floor.Append(pair.Watermark.Append(append(buffer, sender[:]...))))
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(pair.Lineage)), pair.FirstEpoch)
	flags := pairHasSaveTimes
	if pair.HasAutoRetry {
		flags |= pairHasAutoRetry
	}
	if pair.MissingRetentionSeconds > 0 {
		flags |= pairHasShortRetention
	}
	if pair.Cutoff.IsZero() {
		buffer = append(buffer, flags)
	} else {
		buffer = pair.Cutoff.Append(append(buffer, flags|pairHasCutoff))
	}
	if flags&pairHasShortRetention != 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, pair.MissingRetentionSeconds)
	}
	for _, accepted := range pair.Accepted {
		buffer = append(accepted.Sequence.Append(buffer), accepted.ID[:]...)
		buffer = append(binary.LittleEndian.AppendUint32(buffer, uint32(accepted.SavedAt)), encodeAcceptedKind(accepted))
	}
	return buffer
}

func readPair(reader *wire.Reader, pair *dedup.State, foundVersion uint8) (sender identity.AccountID) {
	reader.Fill(sender[:])
	*pair = dedup.State{
		Watermark: protocol.ReadSequence(reader), Floor: protocol.ReadSequence(reader),
		Newest: protocol.ReadTimestamp(reader), Accepted: pair.Accepted[:0],
	}
	var flags uint8
	if foundVersion > 1 {
		pair.Lineage, pair.FirstEpoch, flags = identity.Lineage(reader.Uvarint()), reader.Uvarint(), readEnum(reader, pairFlagsLimit)
	}
	pair.HasAutoRetry = flags&pairHasAutoRetry != 0
	if flags&pairHasCutoff != 0 {
		pair.Cutoff = protocol.ReadSequence(reader)
	}
	if flags&pairHasShortRetention != 0 {
		pair.MissingRetentionSeconds = reader.Uint32()
	}
	for reader.Len() > 0 {
		accepted := dedup.Accepted{Sequence: protocol.ReadSequence(reader)}
		reader.Fill(accepted.ID[:])
		kind := acceptedIsFromEarlierVersion
		if flags&pairHasSaveTimes != 0 {
			accepted.SavedAt, kind = dedup.SaveTime(reader.Uint32()), readEnum(reader, acceptedKindLimit)
		} else {
			accepted.SavedAt = dedup.NewSaveTime(pair.Newest)
		}
		accepted.MayBeLost, accepted.IsFromEarlierVersion = kind != acceptedIsSaved, kind == acceptedIsFromEarlierVersion
		pair.Accepted = append(pair.Accepted, accepted)
	}
	return sender
}
