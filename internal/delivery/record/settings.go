package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Device is what is stored about a token besides its Token, which every acknowledgement rewrites.
type Device struct {
	Hash message.TokenHash
	Name string
	// MissedDayCount counts the days since the token's last acknowledgement on which another token
	// acknowledged more. MissedDay is the latest day that was counted, in days since 1970.
	MissedDayCount, MissedDay uint32
	Push                      message.PushSubscription
}

// Policy holds the settings of a whole account.
type Policy struct {
	message.Preferences
	message.Restriction
	MovedTo identity.RelayTag // the destination of the export after which the account was discarded, or 0
	// SetIn has the incarnation in which the owner chose each field of Preferences, or 0. See Replacement.Covers.
	SetIn [preferenceCount]protocol.Incarnation
}

// The fields of message.Preferences precede those of message.Restriction.
const preferenceCount = message.FieldIsSuspended

// SetField gives field its value in source, as chosen in setIn.
func (p *Policy) SetField(field message.PolicyField, source *Policy, setIn protocol.Incarnation) {
	if field < preferenceCount {
		p.SetIn[field] = setIn
	}
	switch field {
	case message.FieldAccept:
		p.Accept = source.Accept
	case message.FieldStrangerQuota:
		p.StrangerQuota = source.StrangerQuota
	case message.FieldHistoryDays:
		p.HistoryDays = source.HistoryDays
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
	if d.Push.Signer != [32]byte{} {
		buffer = append(buffer, d.Push.Signer[:]...)
	}
	return buffer
}

func readDevice(reader *wire.Reader, foundVersion uint8) *Device {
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
	if foundVersion > 2 && reader.Len() > 0 {
		reader.Fill(d.Push.Signer[:])
	}
	if len(d.Name) > message.MaxDeviceNameSize || len(d.Push.Endpoint) > message.MaxPushEndpointSize {
		reader.Fail()
	}
	return d
}

func (p *Policy) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(p.Accept)), p.StrangerQuota)
	buffer = binary.LittleEndian.AppendUint32(wire.AppendBool(buffer, p.IsSuspended), p.MessagesPerHour)
	buffer = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(buffer, uint64(p.MovedTo)), p.HistoryDays)
	for _, setIn := range p.SetIn {
		buffer = binary.AppendUvarint(buffer, uint64(setIn))
	}
	return buffer
}

func readPolicy(reader *wire.Reader, foundVersion uint8) (p Policy) {
	p.Accept, p.StrangerQuota = readEnum(reader, message.AcceptanceCount), reader.Uint32()
	p.IsSuspended, p.MessagesPerHour = reader.Bool(), reader.Uint32()
	p.MovedTo = identity.RelayTag(reader.Uint64())
	if foundVersion > 2 && reader.Len() > 0 {
		p.HistoryDays = reader.Uint16()
	}
	if foundVersion > 2 && reader.Len() > 0 {
		for field := range p.SetIn {
			p.SetIn[field] = protocol.Incarnation(reader.Uvarint())
		}
	}
	return p
}

func appendCreatedToken(buffer []byte, token *message.CreatedToken) []byte {
	return wire.AppendBool(wire.AppendBytes(append(buffer, token.Hash[:]...), token.Name), token.IsByOperator)
}

func readCreatedToken(reader *wire.Reader) *message.CreatedToken {
	token := &message.CreatedToken{}
	reader.Fill(token.Hash[:])
	if token.Name, token.IsByOperator = string(reader.Bytes()), reader.Bool(); len(token.Name) > message.MaxDeviceNameSize {
		reader.Fail()
	}
	return token
}
