package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// A pooled account is one that a relay created for a sign-up, and not the publishing network. Its ID is 10 bytes of the
// hash of its first key and 6 check bytes. So a relay cannot take the ID of another account, and the publishers can tell
// a pooled account from those of their exports without any other state.

const (
	pooledHashSize = 10
	// ProvisionalHandlePrefix starts the handle that a pooled account has until the publishers rename it.
	ProvisionalHandlePrefix = "new-"
)

// DerivePooledID returns the ID of the pooled account whose first key is key.
func DerivePooledID(key PublicKey) AccountID {
	digest := sha256.Sum256(append([]byte("hypermesh pooled account v1\x00"), key[:]...))
	return AccountID(digest[:len(AccountID{})]).withCheckBytes()
}

// withCheckBytes derives them from the hash, so that all bytes of an ID stay uniform for the tables that use them as a hash.
func (id AccountID) withCheckBytes() AccountID {
	var check [8]byte
	binary.BigEndian.PutUint64(check[:], (binary.LittleEndian.Uint64(id[2:])|1)*0x9e3779b97f4a7c15)
	copy(id[pooledHashSize:], check[:])
	return id
}

// IsPooled reports whether id has the form that DerivePooledID returns. Any other ID has it with a probability of 2^-48.
func (id AccountID) IsPooled() bool { return id == id.withCheckBytes() }

// FormatProvisionalHandle returns the first handle of the pooled account id.
func (id AccountID) FormatProvisionalHandle() string {
	return ProvisionalHandlePrefix + hex.EncodeToString(id[:pooledHashSize])
}

// ParseProvisionalHandle is the inverse of FormatProvisionalHandle.
func ParseProvisionalHandle(handle string) (id AccountID, isProvisional bool) {
	digits, hasPrefix := strings.CutPrefix(handle, ProvisionalHandlePrefix)
	if !hasPrefix || DecodeHex(id[:pooledHashSize], []byte(digits), "handle") != nil {
		return AccountID{}, false
	}
	return id.withCheckBytes(), true
}
