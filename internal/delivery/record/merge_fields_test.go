package record

import (
	"encoding/hex"
	"reflect"
	"testing"

	"mosaiccommons.example/hypermesh/internal/message"
)

// The encodings are those of 6b503134, with every field that it kept for the merge of late tails.
func TestRecordsWithMergeFieldsDecode(t *testing.T) {
	for encoded, expected := range map[string]Record{
		"020300000000000000000000000000000000000000000000000000070000000000000000000000000000000005010700":                                                                             {Kind: KindGaps, NotifiedGeneration: 7},
		"0205000000000000000000000000000000000000000000000000000000000000000001030209":                                                                                                 {Kind: KindBlock, Relation: RelationBlocked, BlockedIn: 3},
		"020b0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000570686f6e65010000000000000000000209020900000000000000000000000000000209": {Kind: KindDevice, Device: &Device{Name: "phone"}},
		"020c000000000000000000000000000000000000000000010000000000000000000000000209020902090209":                                                                                     {Kind: KindPolicy, Policy: Policy{Restriction: message.Restriction{IsSuspended: true}}},
		"021000000000000000000000000000000000000000000000000000000000000000000000000000000000070000000000000000001902090000000000000000000008313233343536373800000000":                 {Kind: KindMoveState, MoveState: MoveState{NotifiedGeneration: 7}},
		// These have the fields whose type has since changed, or that a new one now follows.
		"0205000000000000000000000000000000000000000000000000000000000000000000":                   {Kind: KindBlock, Relation: RelationNone},
		"020c000000000000000000000000000000000105000000000000000000000000000000000209020902090209": {Kind: KindPolicy, Policy: Policy{Preferences: message.Preferences{Accept: message.AcceptFollowed, StrangerQuota: 5}}},
		"020b0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000570686f6e650100000000000000000c68747470733a2f2f707573680400000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000070209020902090000000000000000000000000209": {
			Kind: KindDevice, Device: &Device{Name: "phone", Push: message.PushSubscription{Endpoint: "https://push", PublicKey: [65]byte{4}, AuthSecret: [16]byte{15: 7}}},
		},
	} {
		data, _ := hex.DecodeString(encoded)
		var decoded Record
		if err := decoded.Decode(data); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	}
}
