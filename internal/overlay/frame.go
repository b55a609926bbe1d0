package overlay

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const wireVersion = 2

// frameKind is the second byte of a frame. docs/reference/wire.md gives the layouts.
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
	kindRelease
	kindExchangeRequest
	kindAccountList
	kindShard
	kindRevision
	kindResumption
)

// Length limits of the lists in a frame.
const (
	maxHelloEpochs      = 128
	maxReferrals        = 8
	maxAccountsPerFrame = 256
	maxRanksPerFrame    = 2048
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
		message = movedFrame{readAccountID(&reader), homeProof{home: readRelayID(&reader), claim: readClaim(&reader)}}
	case kindRelease:
		message = readRelease(&reader)
	case kindExchangeRequest:
		message = exchangeRequest{epoch.Tag(reader.Uint64()), reader.Bool()}
	case kindAccountList:
		message = readAccountList(&reader)
	case kindShard:
		message = readShardStatement(&reader)
	case kindRevision:
		message = revisionFrame{reader.Uint64()}
	case kindResumption:
		message = readResumption(&reader)
	default:
		return nil, reader.Err()
	}
	return message, reader.Finish()
}

// helloFrame is the first frame on a link, apart from a ShardStatement and a resumptionFrame. It is repeated before any frame that depends on a change.
type helloFrame struct {
	helloIdentity
	accountCount uint32
	activeNumber uint64 // of the sender's active epoch, or 0
	epochs       []heldEpoch
}

// helloIdentity is the part of a link's first hello that decides whether dormant entries return.
type helloIdentity struct {
	isJoined         bool
	accountsDigest   uint64 // see accountSet
	rememberedDigest uint64 // the receiver's accountsDigest on an earlier link, or 0
}

// canResume reports whether the sender of h is in the state that the sender of other remembers.
func (h helloIdentity) canResume(other helloIdentity) bool {
	return h.isJoined && h.accountsDigest == other.rememberedDigest
}

type heldEpoch struct {
	tag      epoch.Tag
	digest   uint64 // prefix of the address table's digest
	isShared bool   // the sender believes that the receiver holds the epoch too
}

func (f helloFrame) appendTo(buffer []byte) []byte {
	buffer = wire.AppendBool(append(buffer, byte(kindHello), wireVersion), f.isJoined)
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, f.accountsDigest), f.rememberedDigest)
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(buffer, f.accountCount), f.activeNumber)
	return appendList(buffer, f.epochs, func(buffer []byte, held heldEpoch) []byte {
		buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(held.tag)), held.digest)
		return wire.AppendBool(buffer, held.isShared)
	})
}

func readHello(reader *wire.Reader) helloFrame {
	return helloFrame{
		helloIdentity{reader.Bool(), reader.Uint64(), reader.Uint64()},
		reader.Uint32(), reader.Uint64(),
		readList(reader, maxHelloEpochs, func(reader *wire.Reader) heldEpoch {
			return heldEpoch{epoch.Tag(reader.Uint64()), reader.Uint64(), reader.Bool()}
		}),
	}
}

// pingFrame elicits the transport's acknowledgement, and shows that its sender tests its peers.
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
