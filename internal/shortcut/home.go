package shortcut

import (
	"encoding/binary"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Home is a relay's statement, inside a sealed packet, that it hosts the packet's author.
//
//	tag (8) | offer (1) | with an offer: the rest of the relay ID (24) | endpoint
type Home struct {
	Tag identity.RelayTag
	// A valid Endpoint offers a link to Relay, whose tag is Tag.
	Relay    identity.RelayID
	Endpoint netip.AddrPort
}

const tagSize = 8

// Append appends the encoding of h.
func (h Home) Append(buffer []byte) []byte {
	buffer = wire.AppendBool(binary.BigEndian.AppendUint64(buffer, uint64(h.Tag)), h.Endpoint.IsValid())
	if h.Endpoint.IsValid() {
		buffer = wire.AppendEndpoint(append(buffer, h.Relay[tagSize:]...), h.Endpoint)
	}
	return buffer
}

// ReadHome reads what Home.Append wrote.
func ReadHome(reader *wire.Reader) Home {
	var relay identity.RelayID
	reader.Fill(relay[:tagSize])
	if !reader.Bool() {
		return Home{Tag: relay.Tag()}
	}
	reader.Fill(relay[tagSize:])
	return Home{Tag: relay.Tag(), Relay: relay, Endpoint: reader.Endpoint()}
}
