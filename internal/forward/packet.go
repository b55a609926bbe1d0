package forward

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// frameKind is the second byte of a frame. docs/reference/wire.md gives the layouts.
type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindResponse
	kindBusy
	kindWatch
	kindRelease
)

// Protocol limits of one attempt.
const (
	maxHops     = 64
	maxDetours  = 6
	maxExcluded = MaxAvoided + maxDetours
)

const (
	tagSize           = 8
	maxExtensionsSize = 1 << 10
)

// tagList is a sequence of relay tags in wire form.
type tagList []byte

func (l tagList) count() int { return len(l) / tagSize }

func (l tagList) last() identity.RelayTag {
	return identity.RelayTag(binary.LittleEndian.Uint64(l[len(l)-tagSize:]))
}

func (l tagList) withoutLast() tagList { return l[:len(l)-tagSize] }

func (l tagList) contains(tag identity.RelayTag) bool {
	for ; len(l) > 0; l = l.withoutLast() {
		if l.last() == tag {
			return true
		}
	}
	return false
}

func appendTag(buffer []byte, tag identity.RelayTag) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(tag))
}

func appendTagList(buffer []byte, list tagList) []byte {
	return append(append(buffer, byte(list.count())), list...)
}

func readTagList(reader *wire.Reader, maxCount int) tagList {
	count := int(reader.Uint8())
	if count > maxCount {
		reader.Fail()
	}
	return reader.Next(count * tagSize)
}

// requestPacket is an attempt on its way to the target.
type requestPacket struct {
	service   Service
	epochTag  epoch.Tag
	target    graph.Index
	attempt   uint64 // random; shared by the copies that detours make
	requestID uint64
	progress  route.Progress
	excluded  tagList // relays that the origin avoids or that fell silent
	path      tagList // relays before this one, origin first
	payload   []byte

	flags      requestFlags    // unknown ones are passed on
	extensions wire.Extensions // likewise; none is assigned yet
}

// variationMask covers the bits of a varied attempt's number that hold Request.Variation.
const variationMask = 1<<16 - 1

type requestFlags uint8

const (
	flagUnreliable requestFlags = 1 << iota // see Request.Unreliable
	flagVaried                              // see Request.VaryPath
)

// appendFrame encodes the packet as sender forwards it, with sender at the end of the path.
func (p *requestPacket) appendFrame(buffer []byte, sender identity.RelayTag) []byte {
	buffer = append(buffer, byte(link.ProtocolForward), byte(kindRequest), byte(p.service), byte(p.progress.Mode))
	buffer = append(buffer, byte(p.flags))
	buffer = binary.LittleEndian.AppendUint64(buffer, p.progress.Bound)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(p.epochTag))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(p.target))
	buffer = binary.LittleEndian.AppendUint64(buffer, p.attempt)
	buffer = binary.LittleEndian.AppendUint64(buffer, p.requestID)
	buffer = appendTagList(buffer, p.excluded)
	buffer = appendTag(append(append(buffer, byte(p.path.count()+1)), p.path...), sender)
	return append(wire.AppendBytes(buffer, p.extensions), p.payload...)
}

// decode reads the fields that follow the frame kind. The path of a valid packet is not empty.
func (p *requestPacket) decode(body []byte) error {
	reader := wire.NewReader(body)
	p.service = Service(reader.Uint8())
	p.progress.Mode, p.flags, p.progress.Bound = route.Mode(reader.Uint8()), requestFlags(reader.Uint8()), reader.Uint64()
	p.epochTag = epoch.Tag(reader.Uint64())
	p.target = graph.Index(reader.Uint32())
	p.attempt, p.requestID = reader.Uint64(), reader.Uint64()
	p.excluded, p.path = readTagList(&reader, maxExcluded), readTagList(&reader, maxHops)
	p.extensions, p.payload = reader.Extensions(), reader.Rest()
	if len(p.extensions) > maxExtensionsSize || p.progress.Mode > route.Recovery || len(p.path) == 0 || len(p.payload) > MaxPayloadSize {
		reader.Fail()
	}
	return reader.Err()
}

// responsePacket is a reply or a failure on its way back to the origin.
type responsePacket struct {
	service   Service
	failure   Failure // 0 for a reply
	requestID uint64
	path      tagList // relays still to visit, origin first; empty at the origin
	payload   []byte
}

func (p *responsePacket) appendFrame(buffer []byte) []byte {
	buffer = append(buffer, byte(link.ProtocolForward), byte(kindResponse))
	return p.appendBody(buffer)
}

func (p *responsePacket) appendBody(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(p.service), byte(p.failure)), p.requestID)
	return append(appendTagList(buffer, p.path), p.payload...)
}

func (p *responsePacket) decode(body []byte) error {
	reader := wire.NewReader(body)
	p.service, p.failure, p.requestID = Service(reader.Uint8()), Failure(reader.Uint8()), reader.Uint64()
	p.path = readTagList(&reader, maxHops)
	p.payload = reader.Rest()
	if len(p.payload) > MaxPayloadSize {
		reader.Fail()
	}
	return reader.Err()
}

// watchPacket is the backup of one watch, or the release of all backups with its watchKey.
type watchPacket struct {
	watchKey
	sender graph.Index
	gap    geometry.Angle
	origin identity.RelayTag
}

func (p *watchPacket) appendFrame(buffer []byte, kind frameKind) []byte {
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(link.ProtocolForward), byte(kind)), uint64(p.epochTag))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(p.target))
	buffer = binary.LittleEndian.AppendUint64(buffer, p.owner)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(p.sender))
	return appendTag(binary.LittleEndian.AppendUint32(buffer, uint32(p.gap)), p.origin)
}

func (p *watchPacket) decode(body []byte) error {
	reader := wire.NewReader(body)
	p.watchKey = watchKey{epoch.Tag(reader.Uint64()), graph.Index(reader.Uint32()), reader.Uint64()}
	p.sender, p.gap, p.origin = graph.Index(reader.Uint32()), geometry.Angle(reader.Uint32()), identity.RelayTag(reader.Uint64())
	if !p.isBackup() {
		reader.Fail()
	}
	return reader.Finish()
}

// isAccount reports whether an index from the wire names an account of held.
func isAccount(held *epoch.Epoch, index graph.Index) bool {
	return uint64(index) < uint64(held.Addresses.Len())
}
