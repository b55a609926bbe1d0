package api

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	ticketLifetime = time.Minute
	ticketKeyLabel = "hypermesh ticket key 1"
)

// ticketSealer issues the credentials that may appear in a URL. A ticket is an encrypted session,
// so the relay stores nothing per ticket. The key outlasts the process, so a new layout needs a new ticketKeyLabel.
type ticketSealer struct{ aead cipher.AEAD }

type ticketContent struct {
	Session   message.Session
	ExpiresAt int64 // Unix seconds
}

func newTicketSealer(secret []byte) (ticketSealer, error) {
	if len(secret) == 0 {
		secret = []byte(rand.Text())
	}
	key, err := hkdf.Key(sha256.New, secret, nil, ticketKeyLabel, chacha20poly1305.KeySize)
	if err != nil {
		return ticketSealer{}, err
	}
	aead, err := chacha20poly1305.NewX(key) // its nonces are long enough to be random for the life of a relay
	return ticketSealer{aead}, err
}

// sealValue encrypts a value of fixed size, and binds it to scope.
func (s ticketSealer) sealValue(value any, scope string) string {
	plaintext, _ := binary.Append(nil, binary.LittleEndian, value) // fails only for a variable-size type
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, _ = rand.Read(nonce) // documented never to fail
	return base64.RawURLEncoding.EncodeToString(s.aead.Seal(nonce, nonce, plaintext, []byte(scope)))
}

// openValue reports whether sealed is a result of sealValue for that scope, and for a value of exactly that size.
func (s ticketSealer) openValue(sealed, scope string, value any) bool {
	data, err := base64.RawURLEncoding.DecodeString(sealed)
	if err != nil || len(data) < chacha20poly1305.NonceSizeX {
		return false
	}
	if data, err = s.aead.Open(nil, data[:chacha20poly1305.NonceSizeX], data[chacha20poly1305.NonceSizeX:], []byte(scope)); err != nil {
		return false
	}
	size, err := binary.Decode(data, binary.LittleEndian, value)
	return err == nil && size == len(data)
}

func (s ticketSealer) sealTicket(account caller, now time.Time) client.Ticket {
	content := ticketContent{account.session, now.Add(ticketLifetime).Unix()}
	return client.Ticket{Ticket: s.sealValue(content, account.handle), ExpiresAt: time.Unix(content.ExpiresAt, 0).UTC()}
}

// openTicket accepts an expired ticket if resumptionToken extends it.
func (s ticketSealer) openTicket(ticket, resumptionToken, handle string, now time.Time) (caller, error) {
	var content ticketContent
	if !s.openValue(ticket, handle, &content) || now.Unix() > content.ExpiresAt && !s.isResumable(ticket, resumptionToken, now) {
		return caller{}, message.Refuse(message.CodeUnauthorized, "the ticket has expired, or was not issued for account %.80q", handle)
	}
	return caller{handle: handle, session: content.Session}, nil
}

// sealResumption returns a token that extends ticket, and is of no use without it.
func (s ticketSealer) sealResumption(ticket string, now time.Time) string {
	return s.sealValue(now.Add(resumptionLifetime).Unix(), ticket)
}

func (s ticketSealer) isResumable(ticket, resumptionToken string, now time.Time) bool {
	var expiresAt int64
	return s.openValue(resumptionToken, ticket, &expiresAt) && now.Unix() <= expiresAt
}

func (h *Handler) createTicket(w http.ResponseWriter, _ *http.Request, account caller) error {
	return writeJSON(w, http.StatusOK, h.tickets.sealTicket(account, time.Now()))
}
