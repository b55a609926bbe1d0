package webpush

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strconv"
	"time"
)

// tokenLifetime is half of the maximum, so that a token is valid with a clock that is hours off either way.
const tokenLifetime = 12 * time.Hour

var encodeBase64 = base64.RawURLEncoding.EncodeToString

// serverKey identifies the relay to push services (RFC 8292).
type serverKey struct {
	private *ecdsa.PrivateKey
	public  string // the uncompressed point in base64url
}

// deriveServerKey gives the same key for the same secret, so a backup of any age keeps the subscriptions valid.
func deriveServerKey(secret []byte) (serverKey, error) {
	for attempt := 0; ; attempt++ { // one scalar in 2^32 is out of range
		scalar, err := hkdf.Key(sha256.New, secret, nil, "hypermesh vapid key 1 "+strconv.Itoa(attempt), 32)
		if err != nil {
			return serverKey{}, err
		}
		if private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar); err == nil {
			public, err := private.PublicKey.Bytes()
			return serverKey{private, encodeBase64(public)}, err
		}
	}
}

// signAuthorization returns the Authorization header for the push service at origin.
func (k serverKey) signAuthorization(origin, contact string, now time.Time) (string, error) {
	claims, err := json.Marshal(struct {
		Audience  string `json:"aud"`
		ExpiresAt int64  `json:"exp"`
		Subject   string `json:"sub,omitzero"`
	}{origin, now.Add(tokenLifetime).Unix(), contact})
	if err != nil {
		return "", err
	}
	content := encodeBase64([]byte(`{"typ":"JWT","alg":"ES256"}`)) + "." + encodeBase64(claims)
	digest := sha256.Sum256([]byte(content))
	r, s, err := ecdsa.Sign(rand.Reader, k.private, digest[:])
	if err != nil {
		return "", err
	}
	var signature [64]byte
	r.FillBytes(signature[:32])
	s.FillBytes(signature[32:])
	return "vapid t=" + content + "." + encodeBase64(signature[:]) + ", k=" + k.public, nil
}
