package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
)

const (
	// keyPhaseBits limits one AES-GCM key to 2^23 packets, the confidentiality limit that QUIC
	// uses. The higher bits of a packet number select the key.
	keyPhaseBits = 23
	// cipherCacheSize bounds the expanded keys of a relay, which take about 800 bytes each.
	cipherCacheSize = 1024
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
	keys   []*directionKey
	oldest int
	nonce  [12]byte // a field, because an argument of an interface method escapes to the heap
}

func (c *cipherCache) retain(key *directionKey, phase uint64, aead cipher.AEAD) {
	switch {
	case key.aead != nil:
	case len(c.keys) < cipherCacheSize:
		c.keys = append(c.keys, key)
	default:
		c.keys[c.oldest].aead = nil
		c.keys[c.oldest] = key
		c.oldest = (c.oldest + 1) % cipherCacheSize
	}
	key.phase, key.aead = phase, aead
}

// seal encrypts packet, which directly follows header in memory, and returns the whole datagram.
func (c *cipherCache) seal(key *directionKey, number uint64, header, packet []byte) []byte {
	phase := number >> keyPhaseBits
	c.retain(key, phase, key.expand(phase))
	binary.BigEndian.PutUint64(c.nonce[4:], number)
	return header[:len(header)+len(key.aead.Seal(packet[:0], c.nonce[:], packet, header))]
}

// open decrypts a data datagram in place. A forged one changes no state.
func (c *cipherCache) open(key *directionKey, number uint64, datagram []byte) ([]byte, error) {
	phase := number >> keyPhaseBits
	aead := key.expand(phase)
	binary.BigEndian.PutUint64(c.nonce[4:], number)
	header, sealed := datagram[:dataHeaderSize], datagram[dataHeaderSize:]
	packet, err := aead.Open(sealed[:0], c.nonce[:], sealed, header)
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
