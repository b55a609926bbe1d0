package overlay

import (
	"encoding/binary"
	"math"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// linkKind is the kind of entry that a link request is for.
type linkKind uint8

const (
	linkNearest linkKind = iota
	linkFar
	linkFollow
	linkKindLimit
)

// linkFields pair an account of the sender with an account of the receiver.
type linkFields struct {
	tag       epoch.Tag
	requestID uint64 // 0 in a reply that answers no request
	kind      linkKind
	side      side // of receiver on which sender lies
	receiver  graph.Index
	beyond    graph.Index // the neighbour that sender links to on its other side, or noAccount
	sender    accountAddress
	claim     identity.HostingClaim // for sender; zero if it is left out
}

func (f linkFields) hasClaim() bool { return f.claim != identity.HostingClaim{} }

// makeReply returns the fields of a reply without its address and claim.
func (f linkFields) makeReply() linkFields {
	return linkFields{
		tag: f.tag, requestID: f.requestID, kind: f.kind, side: f.side.getOpposite(),
		receiver: f.sender.account, beyond: noAccount, sender: accountAddress{account: f.receiver},
	}
}

func (f linkFields) appendFields(buffer []byte, kind frameKind) []byte {
	buffer = binary.LittleEndian.AppendUint64(appendEpochHeader(buffer, kind, f.tag), f.requestID)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(f.kind), byte(f.side)), uint32(f.receiver))
	buffer = appendAccountAddress(binary.LittleEndian.AppendUint32(buffer, uint32(f.beyond)), f.sender)
	if f.hasClaim() {
		return appendClaim(wire.AppendBool(buffer, true), f.claim)
	}
	return wire.AppendBool(buffer, false)
}

func readLinkFields(reader *wire.Reader) linkFields {
	fields := linkFields{
		tag: epoch.Tag(reader.Uint64()), requestID: reader.Uint64(), kind: linkKind(reader.Uint8()), side: readSide(reader),
		receiver: graph.Index(reader.Uint32()), beyond: graph.Index(reader.Uint32()), sender: readAccountAddress(reader),
	}
	if reader.Bool() {
		fields.claim = readClaim(reader)
	}
	if fields.kind >= linkKindLimit {
		reader.Fail()
	}
	return fields
}

func readSide(reader *wire.Reader) side {
	if reader.Bool() {
		return counterclockwise
	}
	return clockwise
}

// linkRequest proposes that the two accounts become each other's entries.
type linkRequest struct{ linkFields }

func (f linkRequest) appendTo(buffer []byte) []byte { return f.appendFields(buffer, kindLinkRequest) }

type linkResult uint8

const (
	linkAccepted     linkResult = iota
	linkRedirected              // the sender knows a nearer neighbour, or another home
	linkNotHosted               // the claim is absent
	linkUnknownEpoch            // the claim and the address are absent
	linkUnanswered              // never sent
)

// linkReply answers a linkRequest, or tells a nearest neighbour that it has been replaced.
type linkReply struct {
	linkFields
	result   linkResult
	contacts []contact // around the receiver's account
}

func (f linkReply) appendTo(buffer []byte) []byte {
	return appendList(append(f.appendFields(buffer, kindLinkReply), byte(f.result)), f.contacts, appendContact)
}

func readLinkReply(reader *wire.Reader) linkReply {
	reply := linkReply{readLinkFields(reader), linkResult(reader.Uint8()), readList(reader, maxContacts, readContact)}
	if reply.result >= linkUnanswered {
		reader.Fail()
	}
	return reply
}

// releaseFrame tells a nearest neighbour that it has been replaced, where it probably knows by whom.
type releaseFrame struct {
	tag              epoch.Tag
	side             side // of receiver on which sender lies
	receiver, sender graph.Index
}

func (f releaseFrame) appendTo(buffer []byte) []byte {
	buffer = append(appendEpochHeader(buffer, kindRelease, f.tag), byte(f.side))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(f.receiver)), uint32(f.sender))
}

func readRelease(reader *wire.Reader) releaseFrame {
	return releaseFrame{epoch.Tag(reader.Uint64()), readSide(reader), graph.Index(reader.Uint32()), graph.Index(reader.Uint32())}
}

// exchangeRequest asks for the receiver's account list or, as an invitation, for such a request.
type exchangeRequest struct {
	tag          epoch.Tag
	isInvitation bool
}

func (f exchangeRequest) appendTo(buffer []byte) []byte {
	return wire.AppendBool(appendEpochHeader(buffer, kindExchangeRequest, f.tag), f.isInvitation)
}

// accountList names accounts that the sender hosts, by their ranks, without proof.
type accountList struct {
	tag     epoch.Tag
	isReply bool
	isLast  bool
	reach   uint16   // the reply should name the accounts within this many ranks of the listed ones
	ranks   []uint32 // strictly ascending, also from one frame of a list to the next
}

func (f accountList) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBool(appendEpochHeader(buffer, kindAccountList, f.tag), f.isReply), f.isLast)
	var nextRank uint32
	return appendList(binary.LittleEndian.AppendUint16(buffer, f.reach), f.ranks, func(buffer []byte, rank uint32) []byte {
		skippedCount := rank - nextRank
		nextRank = rank + 1
		return binary.AppendUvarint(buffer, uint64(skippedCount))
	})
}

func readAccountList(reader *wire.Reader) accountList {
	var nextRank uint64
	return accountList{
		epoch.Tag(reader.Uint64()), reader.Bool(), reader.Bool(), reader.Uint16(),
		readList(reader, maxRanksPerFrame, func(reader *wire.Reader) uint32 {
			rank := nextRank + min(reader.Uvarint(), math.MaxUint32)
			if rank >= math.MaxUint32 {
				reader.Fail()
			}
			nextRank = rank + 1
			return uint32(rank)
		}),
	}
}
