package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

const (
	// A nonce is a packet number, which lasts 8 years at a million packets a second, and as many bits of salt.
	packetNumberBits = 48
	nonceSize        = 2 * packetNumberBits / 8
	// keyPhaseBits limits one AES-GCM key to 2^23 packets, the confidentiality limit that QUIC
	// uses. The higher bits of a packet number select the key.
	keyPhaseBits = 23
	// A relay keeps one expanded key, of about 800 bytes, for every linksPerCachedKey that it may have.
	linksPerCachedKey, minCachedKeyCount = 16, 1024
	// replayWindowSize is how many packet numbers behind the highest a packet may arrive.
	replayWindowSize = 256
)

type sessionKeys struct{ send, receive directionKey }

// directionKey protects one direction of a link.
type directionKey struct {
	secret [keySize]byte
	phase  uint64
	aead   cipher.AEAD // the expanded key of phase; nil unless in the cipherCache
}

func (k *directionKey) expand(phase uint64) cipher.AEAD {
	if k.aead != nil && k.phase == phase {
		return k.aead
	}
	var material [keySize + 8]byte
	binary.LittleEndian.PutUint64(material[copy(material[:], k.secret[:]):], phase)
	key := sha256.Sum256(material[:])
	block, _ := aes.NewCipher(key[:]) // fails only for an invalid key size
	aead, _ := cipher.NewGCM(block)   // fails only for an invalid block size
	return aead
}

// cipherCache seals and opens packets. It keeps the most recently expanded keys, so an idle link
// holds only its secrets.
type cipherCache struct {
	keys    []*directionKey
	oldest  int
	limits  *Limits
	saltKey cipher.Block
	salt    [aes.BlockSize]byte // a field, because an argument of an interface method escapes to the heap
}

func newCipherCache(key *identity.PrivateKey, limits *Limits) cipherCache {
	seed := key.Seed()
	secret := sha256.Sum256(append(seed[:], "hypermesh link v2 salt"...))
	saltKey, _ := aes.NewCipher(secret[:]) // fails only for an invalid key size
	return cipherCache{limits: limits, saltKey: saltKey}
}

func (c *cipherCache) retain(key *directionKey, phase uint64, aead cipher.AEAD) {
	switch {
	case key.aead != nil:
	case len(c.keys) < max(c.limits.MaxLinks/linksPerCachedKey, minCachedKeyCount):
		c.keys = append(c.keys, key)
	default:
		c.keys[c.oldest].aead = nil
		c.keys[c.oldest] = key
		c.oldest = (c.oldest + 1) % len(c.keys)
	}
	key.phase, key.aead = phase, aead
}

// seal encrypts the packet that follows the header of a data datagram in place, and writes the nonce into
// that header: number, and a salt. A VM that is restored with its memory repeats number and perhaps its
// random numbers too, so the salt is an encrypted hash of the datagram, as a synthetic IV is.
func (c *cipherCache) seal(key *directionKey, number uint64, datagram []byte) []byte {
	phase := number >> keyPhaseBits
	c.retain(key, phase, key.expand(phase))
	header, packet := datagram[:dataHeaderSize], datagram[dataHeaderSize:]
	nonce, salt := header[prefixSize:], c.salt[:]
	binary.LittleEndian.PutUint64(nonce, number)
	copy(salt, header[:8]) // the session index, and the low bits of number
	binary.LittleEndian.PutUint64(salt[8:], xxhash.Sum64(packet))
	c.saltKey.Encrypt(salt, salt)
	copy(nonce[packetNumberBits/8:], salt)
	return datagram[:dataHeaderSize+len(key.aead.Seal(packet[:0], nonce, packet, header))]
}

func readPacketNumber(datagram []byte) uint64 {
	return binary.LittleEndian.Uint64(datagram[prefixSize:]) & (1<<packetNumberBits - 1)
}

// open decrypts a data datagram in place. A forged one changes no state.
func (c *cipherCache) open(key *directionKey, number uint64, datagram []byte) ([]byte, error) {
	prefetch.Bytes(datagram) // the kernel's copy leaves it outside this core's cache
	phase := number >> keyPhaseBits
	aead := key.expand(phase)
	header, sealed := datagram[:dataHeaderSize], datagram[dataHeaderSize:]
	packet, err := aead.Open(sealed[:0], header[prefixSize:], sealed, header)
	if err == nil {
		c.retain(key, phase, aead)
	}
	return packet, err
}

// replayWindow accepts each packet number at most once.
type replayWindow struct {
	highest uint64
	seen    [replayWindowSize/64 + 1]uint64 // a ring of bits, indexed by packet number
}

func (w *replayWindow) accept(number uint64) bool {
	const wordCount = uint64(len(w.seen))
	if number > w.highest {
		for step := range min(number/64-w.highest/64, wordCount) {
			w.seen[(number/64-step)%wordCount] = 0
		}
		w.highest = number
	}
	word, bit := &w.seen[number/64%wordCount], uint64(1)<<(number%64)
	if w.highest-number > replayWindowSize || *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}
