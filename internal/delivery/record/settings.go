package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Version orders the changes of one relay's settings, even across a data loss. It is the log generation and position
// of the change, which compaction and merges preserve. It is zero in a record of an earlier program.
type Version = protocol.Sequence

// TokenPrefix is the start of a token's hash.
type TokenPrefix [8]byte

// Provenance says when a token was created, and on whose authority. It is zero for an initial or imported token.
type Provenance struct {
	CreatedAt Version
	Root      TokenPrefix      // the first of the tokens that created one another, and at last this one
	IssuedAt  Version          // when the operator created Root, or zero
	Lineage   identity.Lineage // for which Root was created
}

// Device is what is stored about a token besides its Token, which every acknowledgement rewrites.
type Device struct {
	Hash message.TokenHash
	Name string
	// MissedDayCount counts the days since the token's last acknowledgement on which another token
	// acknowledged more. MissedDay is the latest day that was counted, in days since 1970.
	MissedDayCount, MissedDay uint32
	Push                      message.PushSubscription
	Version, PushVersion      Version // of Name, and of Push
	Provenance
}

// Policy holds the settings of a whole account.
type Policy struct {
	message.Preferences
	message.Restriction
	MovedTo identity.RelayTag // the destination of the export after which the account was discarded, or 0

	Versions [message.PolicyFieldCount]Version
}

// HasVersion reports whether any field has a version.
func (p *Policy) HasVersion() bool { return p.Versions != [message.PolicyFieldCount]Version{} }

// SetVersions gives every field version.
func (p *Policy) SetVersions(version Version) {
	for field := range p.Versions {
		p.Versions[field] = version
	}
}

// SetField gives field its value in source, and version.
func (p *Policy) SetField(field message.PolicyField, source *Policy, version Version) {
	switch p.Versions[field] = version; field {
	case message.FieldRefusesStrangers:
		p.RefusesStrangers = source.RefusesStrangers
	case message.FieldStrangerQuota:
		p.StrangerQuota = source.StrangerQuota
	case message.FieldIsSuspended:
		p.IsSuspended = source.IsSuspended
	case message.FieldMessagesPerHour:
		p.MessagesPerHour = source.MessagesPerHour
	}
}

func (d *Device) append(buffer []byte) []byte {
	buffer = wire.AppendBool(wire.AppendBytes(append(buffer, d.Hash[:]...), d.Name), !d.Hash.IsUnrestricted())
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, d.MissedDayCount), d.MissedDay)
	buffer = wire.AppendBytes(buffer, d.Push.Endpoint)
	if d.Push.Endpoint != "" {
		buffer = append(append(buffer, d.Push.PublicKey[:]...), d.Push.AuthSecret[:]...)
	}
	if d.Version.IsZero() && d.PushVersion.IsZero() && d.Provenance == (Provenance{}) {
		return buffer
	}
	buffer = append(d.IssuedAt.Append(d.CreatedAt.Append(d.Version.Append(buffer))), d.Root[:]...)
	return d.PushVersion.Append(binary.LittleEndian.AppendUint32(buffer, uint32(d.Lineage)))
}

func readDevice(reader *wire.Reader) *Device {
	d := &Device{}
	reader.Fill(d.Hash[:])
	d.Name = string(reader.Bytes())
	reader.Bool() // whether the token is restricted, which its hash decides
	d.MissedDayCount, d.MissedDay = reader.Uint32(), reader.Uint32()
	d.Push.Endpoint = string(reader.Bytes())
	if d.Push.Endpoint != "" {
		reader.Fill(d.Push.PublicKey[:])
		reader.Fill(d.Push.AuthSecret[:])
	}
	if reader.Len() > 0 {
		d.Version, d.CreatedAt, d.IssuedAt = protocol.ReadSequence(reader), protocol.ReadSequence(reader), protocol.ReadSequence(reader)
		reader.Fill(d.Root[:])
		d.Lineage, d.PushVersion = identity.Lineage(reader.Uint32()), d.Version
	}
	if reader.Len() > 0 {
		d.PushVersion = protocol.ReadSequence(reader)
	}
	if len(d.Name) > message.MaxDeviceNameSize || len(d.Push.Endpoint) > message.MaxPushEndpointSize {
		reader.Fail()
	}
	return d
}

func (p *Policy) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(wire.AppendBool(buffer, p.RefusesStrangers), p.StrangerQuota)
	buffer = binary.LittleEndian.AppendUint32(wire.AppendBool(buffer, p.IsSuspended), p.MessagesPerHour)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(p.MovedTo))
	if !p.HasVersion() {
		return buffer
	}
	for _, field := range storedFieldOrder {
		buffer = p.Versions[field].Append(buffer)
	}
	return buffer
}

// storedFieldOrder is the order of a policy's versions. An earlier program stored the first two, each for both fields of its part.
var storedFieldOrder = [...]message.PolicyField{message.FieldRefusesStrangers, message.FieldIsSuspended, message.FieldStrangerQuota, message.FieldMessagesPerHour}

func readPolicy(reader *wire.Reader) (p Policy) {
	p.RefusesStrangers, p.StrangerQuota = reader.Bool(), reader.Uint32()
	p.IsSuspended, p.MessagesPerHour = reader.Bool(), reader.Uint32()
	p.MovedTo = identity.RelayTag(reader.Uint64())
	for index, field := range storedFieldOrder {
		if reader.Len() > 0 {
			p.Versions[field] = protocol.ReadSequence(reader)
		} else {
			p.Versions[field] = p.Versions[storedFieldOrder[index%2]]
		}
	}
	return p
}
