package webpush

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"math/big"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// tokenLifetime is half of the maximum, so that a token is valid with a clock that is hours off either way.
	tokenLifetime = 12 * time.Hour
	// tokenPeriod is how long the same token is sent. Apple asks for at most one new token an hour.
	tokenPeriod = 4 * time.Hour
	// placeholderContact replaces a missing Settings.Contact, because Apple refuses a token without a subject. Its domain is reserved (RFC 2606).
	placeholderContact = "mailto:hypermesh-relay@example.com"
)

var encodeBase64 = base64.RawURLEncoding.EncodeToString

// serverKey identifies the relay to push services (RFC 8292).
type serverKey struct {
	scalar  [32]byte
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
		if key, err := parseServerKey([32]byte(scalar)); err == nil {
			return key, nil
		}
	}
}

// DeriveSigner returns the private key of a Pusher with that secret, as message.PushSubscription.Signer takes it.
func DeriveSigner(secret []byte) [32]byte {
	key, _ := deriveServerKey(secret) // New reports the same error
	return key.scalar
}

func parseServerKey(scalar [32]byte) (serverKey, error) {
	private, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return serverKey{}, err
	}
	public, err := private.PublicKey.Bytes()
	return serverKey{scalar, private, encodeBase64(public)}, err
}

// formatOrigin serializes an origin as RFC 6454 does: in lower case, and without the scheme's default port.
func formatOrigin(endpoint *url.URL) string {
	defaultPort := map[string]string{"https": ":443", "http": ":80"}[endpoint.Scheme]
	return endpoint.Scheme + "://" + strings.TrimSuffix(strings.ToLower(endpoint.Host), defaultPort)
}

// signAuthorization returns the Authorization header for the push service at origin. The signature is
// deterministic (RFC 6979), so the token stays the same for a tokenPeriod without a cache, also across restarts.
func (k serverKey) signAuthorization(origin, contact string, now time.Time) (string, error) {
	claims, err := json.Marshal(struct {
		Audience  string `json:"aud"`
		ExpiresAt int64  `json:"exp"`
		Subject   string `json:"sub"`
	}{origin, now.Truncate(tokenPeriod).Add(tokenLifetime).Unix(), contact})
	if err != nil {
		return "", err
	}
	content := encodeBase64([]byte(`{"typ":"JWT","alg":"ES256"}`)) + "." + encodeBase64(claims)
	digest := sha256.Sum256([]byte(content))
	encoded, err := k.private.Sign(nil, digest[:], crypto.SHA256)
	if err != nil {
		return "", err
	}
	var parts struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(encoded, &parts); err != nil {
		return "", err
	}
	var signature [64]byte
	parts.R.FillBytes(signature[:32])
	parts.S.FillBytes(signature[32:])
	return "vapid t=" + content + "." + encodeBase64(signature[:]) + ", k=" + k.public, nil
}
