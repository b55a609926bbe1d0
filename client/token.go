package client

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/bearer"
)

// tokenRetryTimeout is how long a request that stores a token is repeated while its outcome is unknown.
const tokenRetryTimeout = 45 * time.Second

// TokenHash is what a relay needs to accept a token that a client has generated.
type TokenHash struct {
	SHA256       string // of the whole token, in hexadecimal
	Unrestricted bool   // whether the token starts with "hm_owner_"
}

// GenerateToken returns a new secret, which opens an account once a relay has its hash. An application that
// stores the secret before [Account.PutDevice] or [Admin.PutToken] can repeat that call after its own crash.
func GenerateToken(isUnrestricted bool) string { return bearer.GenerateToken(isUnrestricted) }

// HashToken returns the hash of a result of GenerateToken.
func HashToken(token string) TokenHash {
	digest := sha256.Sum256([]byte(token))
	return TokenHash{SHA256: hex.EncodeToString(digest[:]), Unrestricted: strings.HasPrefix(token, bearer.UnrestrictedPrefix)}
}

// PutDevice makes the token with hash open the account. It is idempotent, and never undoes a revocation.
func (a *Account) PutDevice(ctx context.Context, hash TokenHash, name string) (Device, error) {
	return callAccount[Device](ctx, a, http.MethodPut, "/token-hashes/"+escapeSegment(hash.SHA256), NewDevice{Name: name, Unrestricted: hash.Unrestricted})
}

// CreateDevice returns a new token, which sees every event that has not been deleted. It repeats PutDevice after a lost response.
func (a *Account) CreateDevice(ctx context.Context, device NewDevice) (Device, error) {
	token := GenerateToken(device.Unrestricted)
	created, err := storeToken(ctx, token, func(hash TokenHash) (Device, error) { return a.PutDevice(ctx, hash, device.Name) })
	if err == nil {
		created.Token = token
	}
	return created, err
}

// PutToken makes the token with hash open an account. It is idempotent, and never undoes a revocation.
func (a *Admin) PutToken(ctx context.Context, account string, hash TokenHash) (Token, error) {
	r := a.newAccountRequest(http.MethodPut, account, "/token-hashes/"+escapeSegment(hash.SHA256))
	r.query = url.Values{"unrestricted": {strconv.FormatBool(hash.Unrestricted)}}
	return callJSON[Token](ctx, a.client, r, nil)
}

// ReplaceToken gives the name and cursor of the void token with tokenID to the token with hash, which must have the
// same rights. It is idempotent.
func (a *Admin) ReplaceToken(ctx context.Context, account, tokenID string, hash TokenHash) (Token, error) {
	r := a.newAccountRequest(http.MethodPut, account, "/token-hashes/"+escapeSegment(hash.SHA256))
	r.query = url.Values{"unrestricted": {strconv.FormatBool(hash.Unrestricted)}, "replaces": {tokenID}}
	return callJSON[Token](ctx, a.client, r, nil)
}

// CreateToken returns a new restricted token of an account. It repeats PutToken after a lost response.
func (a *Admin) CreateToken(ctx context.Context, account string) (Token, error) {
	return a.createToken(ctx, account, GenerateToken(false))
}

// CreateUnrestrictedToken is CreateToken for a token that can also manage the account's other tokens and export its key.
func (a *Admin) CreateUnrestrictedToken(ctx context.Context, account string) (Token, error) {
	return a.createToken(ctx, account, GenerateToken(true))
}

func (a *Admin) createToken(ctx context.Context, account, token string) (Token, error) {
	created, err := storeToken(ctx, token, func(hash TokenHash) (Token, error) { return a.PutToken(ctx, account, hash) })
	if err == nil {
		created.Token = token
	}
	return created, err
}

// CreateAccount has the relay generate an account's key. Unless account.TokenSHA256 is set, it generates
// the first token, and repeats the request after a lost response.
func (a *Admin) CreateAccount(ctx context.Context, account NewAccount) (Enrolment, error) {
	create := func(hash TokenHash) (Enrolment, error) {
		account.TokenSHA256 = hash.SHA256
		return callWhileHealthy[Enrolment](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/accounts"), account)
	}
	if account.TokenSHA256 != "" {
		return create(TokenHash{SHA256: account.TokenSHA256})
	}
	token := GenerateToken(true)
	created, err := storeToken(ctx, token, create)
	if err == nil {
		created.Token = token
	}
	return created, err
}

// storeToken calls the idempotent request put with the hash of token. Once an attempt may have stored it, the request is repeated,
// because a token that no client holds never acknowledges, and so retains its account's events.
func storeToken[Result any](ctx context.Context, token string, put func(TokenHash) (Result, error)) (Result, error) {
	var result Result
	err := repeatWhileUnknown(ctx, func() (err error) {
		result, err = put(HashToken(token))
		return err
	})
	if errors.As(err, new(unknownOutcomeError)) {
		err = fmt.Errorf("%w; if the relay lists a token with ID %.16s later, revoke it", err, HashToken(token).SHA256)
	}
	return result, err
}

// unknownOutcomeError is the last error of a request that may have taken effect.
type unknownOutcomeError struct{ error }

func (e unknownOutcomeError) Unwrap() error { return e.error }

// repeatWhileUnknown calls attempt until it succeeds, for at most tokenRetryTimeout, unless its first failure had no effect.
func repeatWhileUnknown(ctx context.Context, attempt func() error) error {
	var retries backoff
	outcome := SendError{Delivery: DeliveryNo}
	for start := time.Now(); ; {
		err := attempt()
		if err == nil {
			return nil
		}
		if outcome.recordAttempt(err); outcome.Delivery == DeliveryNo {
			return err
		}
		if isPermanent(err) || time.Since(start) > tokenRetryTimeout || !retries.waitForRetry(ctx, err) {
			return unknownOutcomeError{err}
		}
	}
}
