package overlay

import (
	"encoding/binary"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const wireVersion = 1

// frameKind is the second byte of a frame. docs/overlay.md gives the layouts.
type frameKind uint8

const (
	kindHello frameKind = iota + 1
	kindPing
	kindReferralRequest
	kindReferral
	kindSubscribe
	kindAdvertise
	kindWithdraw
	kindLinkRequest
	kindLinkReply
	kindClaimRequest
	kindClaimReply
	kindMoved
)

// Length limits of the lists in a frame.
const (
	maxHelloEpochs      = 128
	maxReferrals        = 8
	maxAccountsPerFrame = 256
	contactsPerSide     = 3
	maxContacts         = 2*contactsPerSide + 1
)

// frame is a message of the overlay protocol.
type frame interface {
	// appendTo appends the kind and the body.
	appendTo(buffer []byte) []byte
}

func encodeFrame(buffer []byte, message frame) []byte {
	return message.appendTo(append(buffer, byte(link.ProtocolOverlay)))
}

// decodeFrame returns nil, without an error, for a kind that a later version may have added.
func decodeFrame(data []byte) (frame, error) {
	reader := wire.NewReader(data)
	reader.Uint8() // link.ProtocolOverlay
	var message frame
	switch frameKind(reader.Uint8()) {
	case kindHello:
		if reader.Uint8() != wireVersion {
			return nil, reader.Err()
		}
		message = readHello(&reader)
	case kindPing:
		message = pingFrame{}
	case kindReferralRequest:
		message = referralRequest{isBootstrap: reader.Bool()}
	case kindReferral:
		message = referralFrame{reader.Uint32(), readList(&reader, maxReferrals, readRelayAddress)}
	case kindSubscribe:
		message = subscribeFrame{quota: reader.Uint32()}
	case kindAdvertise:
		message = advertiseFrame{epoch.Tag(reader.Uint64()), readList(&reader, maxAccountsPerFrame, readAccountAddress)}
	case kindWithdraw:
		message = withdrawFrame{readList(&reader, maxAccountsPerFrame, readAccountID)}
	case kindLinkRequest:
		message = linkRequest{readLinkFields(&reader)}
	case kindLinkReply:
		message = readLinkReply(&reader)
	case kindClaimRequest:
		message = claimRequest{epoch.Tag(reader.Uint64()), graph.Index(reader.Uint32()), reader.Bool()}
	case kindClaimReply:
		message = claimReply{epoch.Tag(reader.Uint64()), graph.Index(reader.Uint32()), reader.Bool(), readClaim(&reader)}
	case kindMoved:
		message = movedFrame{readAccountID(&reader), homeProof{readRelayID(&reader), readClaim(&reader)}}
	default:
		return nil, reader.Err()
	}
	return message, reader.Finish()
}

// helloFrame is the first frame on a link. It is repeated when the sender adds an epoch.
type helloFrame struct {
	sequence      uint32 // orders hellos, which can be sent unreliably
	hostsAccounts bool
	isJoined      bool
	observed      netip.AddrPort // the receiver's endpoint, as the sender sees it
	advertised    netip.AddrPort // the sender's Config.Advertise
	epochs        []heldEpoch
}

type heldEpoch struct {
	tag    epoch.Tag
	digest uint64 // prefix of the address table's digest
}

func (f helloFrame) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(kindHello), wireVersion), f.sequence)
	buffer = wire.AppendBool(wire.AppendBool(buffer, f.hostsAccounts), f.isJoined)
	buffer = wire.AppendEndpoint(wire.AppendEndpoint(buffer, f.observed), f.advertised)
	return appendList(buffer, f.epochs, func(buffer []byte, held heldEpoch) []byte {
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(held.tag)), held.digest)
	})
}

func readHello(reader *wire.Reader) helloFrame {
	return helloFrame{reader.Uint32(), reader.Bool(), reader.Bool(), readEndpoint(reader), readEndpoint(reader),
		readList(reader, maxHelloEpochs, func(reader *wire.Reader) heldEpoch {
			return heldEpoch{epoch.Tag(reader.Uint64()), reader.Uint64()}
		})}
}

// pingFrame only elicits the transport's acknowledgement.
type pingFrame struct{}

func (pingFrame) appendTo(buffer []byte) []byte { return append(buffer, byte(kindPing)) }

// referralRequest asks for a random sample of the receiver's peers.
type referralRequest struct {
	isBootstrap bool // the receiver is one of the sender's bootstrap relays
}

func (f referralRequest) appendTo(buffer []byte) []byte {
	return wire.AppendBool(append(buffer, byte(kindReferralRequest)), f.isBootstrap)
}

type referralFrame struct {
	revisitMillis uint32 // least time until the receiver's next routine bootstrap visit
	relays        []relayAddress
}

func (f referralFrame) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(kindReferral)), f.revisitMillis)
	return appendList(buffer, f.relays, appendRelayAddress)
}

// subscribeFrame asks the receiver to advertise up to quota of its accounts.
type subscribeFrame struct{ quota uint32 }

func (f subscribeFrame) appendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(buffer, byte(kindSubscribe)), f.quota)
}

// advertiseFrame lists accounts that the sender hosts, without proof.
type advertiseFrame struct {
	tag      epoch.Tag
	accounts []accountAddress
}

// accountAddress is an account with the address that the sender computed for it.
type accountAddress struct {
	account graph.Index
	address geometry.Address
}

func (f advertiseFrame) appendTo(buffer []byte) []byte {
	return appendList(appendEpochHeader(buffer, kindAdvertise, f.tag), f.accounts, appendAccountAddress)
}

// withdrawFrame lists accounts that the sender no longer hosts in any epoch.
type withdrawFrame struct{ accounts []identity.AccountID }

func (f withdrawFrame) appendTo(buffer []byte) []byte {
	return appendList(append(buffer, byte(kindWithdraw)), f.accounts, appendAccountID)
}

// linkFields pair an account of the sender with an account of the receiver.
type linkFields struct {
	tag      epoch.Tag
	token    uint64 // 0 in a reply that answers no request
	level    uint8  // index into the ring offsets, or followLevel
	side     side   // of receiver on which sender lies
	receiver graph.Index
	beyond   graph.Index // the neighbour that sender links to on its other side, or noAccount
	sender   accountAddress
	claim    identity.HostingClaim // for sender
}

const followLevel = 255

// linkRequest proposes that the two accounts become each other's entries.
type linkRequest struct{ linkFields }

func (f linkRequest) appendTo(buffer []byte) []byte { return f.appendFields(buffer, kindLinkRequest) }

type linkResult uint8

const (
	linkAccepted     linkResult = iota
	linkRedirected              // the sender knows a nearer neighbour, or a better claim
	linkNotHosted               // the claim is absent
	linkUnknownEpoch            // the claim and the address are absent
	linkResultLimit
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
	if reply.result >= linkResultLimit {
		reader.Fail()
	}
	return reply
}

func (f linkFields) appendFields(buffer []byte, kind frameKind) []byte {
	buffer = binary.LittleEndian.AppendUint64(appendEpochHeader(buffer, kind, f.tag), f.token)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, f.level, byte(f.side)), uint32(f.receiver))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(f.beyond))
	return appendClaim(appendAccountAddress(buffer, f.sender), f.claim)
}

func readLinkFields(reader *wire.Reader) linkFields {
	fields := linkFields{
		epoch.Tag(reader.Uint64()), reader.Uint64(), reader.Uint8(), side(reader.Uint8()),
		graph.Index(reader.Uint32()), graph.Index(reader.Uint32()), readAccountAddress(reader), readClaim(reader),
	}
	if fields.side > counterclockwise || fields.level >= maxRingLevels && fields.level != followLevel {
		reader.Fail()
	}
	return fields
}

type claimRequest struct {
	tag     epoch.Tag
	account graph.Index
	isRetry bool // the reply is then sent reliably
}

func (f claimRequest) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(appendEpochHeader(buffer, kindClaimRequest, f.tag), uint32(f.account))
	return wire.AppendBool(buffer, f.isRetry)
}

type claimReply struct {
	tag      epoch.Tag
	account  graph.Index
	isHosted bool
	claim    identity.HostingClaim
}

func (f claimReply) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(appendEpochHeader(buffer, kindClaimReply, f.tag), uint32(f.account))
	return appendClaim(wire.AppendBool(buffer, f.isHosted), f.claim)
}

// movedFrame shows an account's former home the claim that names its new one.
type movedFrame struct {
	account identity.AccountID
	proof   homeProof
}

func (f movedFrame) appendTo(buffer []byte) []byte {
	buffer = appendAccountID(append(buffer, byte(kindMoved)), f.account)
	return appendClaim(append(buffer, f.proof.home[:]...), f.proof.claim)
}
