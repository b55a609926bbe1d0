package overlay

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

var (
	sampleAccount  = accountAddress{3, geometry.Address{Radius: 4, Angle: 5}}
	sampleContacts = []contact{
		{1, relayAddress{identity.RelayID{1}, netip.MustParseAddrPort("192.0.2.1:7000")}},
		{2, relayAddress{identity.RelayID{2}, netip.MustParseAddrPort("[2001:db8::1]:7001")}},
	}
)

func listSampleFrames(tag epoch.Tag, sender accountAddress, receiver graph.Index) []frame {
	claim := identity.HostingClaim{MoveCounter: 7, Signature: identity.Signature{8}}
	fields := linkFields{tag: tag, requestID: 9, kind: linkNearest, side: counterclockwise, receiver: receiver, sender: sender, claim: claim}
	return []frame{
		helloFrame{helloIdentity{true, 2, 3}, 4, 1, []heldEpoch{{tag, 6, true}}},
		pingFrame{},
		&ShardStatement{identity.RelayID{2}, identity.RelayID{3}, identity.Signature{4}},
		referralRequest{true},
		referralFrame{50, []relayAddress{sampleContacts[1].relayAddress}},
		subscribeFrame{64},
		advertiseFrame{tag, []accountAddress{sender}},
		withdrawFrame{[]identity.AccountID{{1}, {2}}},
		linkRequest{fields},
		linkReply{fields, linkRedirected, sampleContacts},
		linkRequest{linkFields{tag: tag, requestID: 9, kind: linkFar, receiver: receiver, sender: sender}},
		releaseFrame{tag, counterclockwise, receiver, sender.account},
		exchangeRequest{tag, true},
		accountList{tag, false, true, 90, []uint32{0, 1, 7, 300, 1 << 31}},
		claimRequest{tag, receiver, true},
		claimReply{tag, sender.account, true, claim},
		movedFrame{identity.AccountID{1}, homeProof{home: identity.RelayID{2}, claim: claim}},
	}
}

func TestFramesDecodeOnlyFromTheirExactEncoding(t *testing.T) {
	for _, expected := range listSampleFrames(1, sampleAccount, 2) {
		encoded := encodeFrame(nil, expected)
		if decoded, err := decodeFrame(encoded); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
		for size := range len(encoded) + 2 {
			if _, err := decodeFrame(append(encoded, 0)[:size]); err == nil && size != len(encoded) {
				t.Errorf("%T of %d bytes decodes from %d bytes", expected, len(encoded), size)
			}
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	for _, message := range listSampleFrames(1, sampleAccount, 2) {
		f.Add(encodeFrame(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := decodeFrame(data)
		if err != nil || message == nil {
			return
		}
		encoded := encodeFrame(nil, message)
		if again, err := decodeFrame(encoded); err != nil || !bytes.Equal(encodeFrame(nil, again), encoded) {
			t.Fatalf("%+v became %+v with error %v", message, again, err)
		}
	})
}

func FuzzDecodeLookupReply(f *testing.F) {
	f.Add(appendLookupReply(nil, sampleContacts))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if contacts, err := decodeLookupReply(payload); err == nil {
			if again, err := decodeLookupReply(appendLookupReply(nil, contacts)); err != nil || !slices.Equal(again, contacts) {
				t.Fatalf("%+v became %+v with error %v", contacts, again, err)
			}
		}
	})
}
