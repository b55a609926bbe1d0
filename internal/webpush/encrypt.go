package webpush

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	saltSize   = 16
	recordSize = 4096
	// lastRecordDelimiter ends the plaintext of the last record (RFC 8188, section 2).
	lastRecordDelimiter = 2
)

// encryptPayload returns the body of a push message in the aes128gcm coding of RFC 8291.
// ephemeral and salt must be new for each call.
func encryptPayload(payload []byte, subscription *message.PushSubscription, ephemeral *ecdh.PrivateKey, salt [saltSize]byte) ([]byte, error) {
	receiver, err := ecdh.P256().NewPublicKey(subscription.PublicKey[:])
	if err != nil {
		return nil, err
	}
	sharedSecret, err := ephemeral.ECDH(receiver)
	if err != nil {
		return nil, err
	}
	sender := ephemeral.PublicKey().Bytes()
	material, materialError := hkdf.Key(sha256.New, sharedSecret, subscription.AuthSecret[:], "WebPush: info\x00"+string(receiver.Bytes())+string(sender), 32)
	key, keyError := hkdf.Key(sha256.New, material, salt[:], "Content-Encoding: aes128gcm\x00", 16)
	nonce, nonceError := hkdf.Key(sha256.New, material, salt[:], "Content-Encoding: nonce\x00", 12)
	block, blockError := aes.NewCipher(key)
	if err := errors.Join(materialError, keyError, nonceError, blockError); err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		return nil, err
	}
	header := slices.Concat(salt[:], binary.BigEndian.AppendUint32(nil, recordSize), []byte{byte(len(sender))}, sender)
	return aead.Seal(header, nonce, slices.Concat(payload, []byte{lastRecordDelimiter}), nil), nil
}
