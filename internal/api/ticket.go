package api

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"io"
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

func (s ticketSealer) sealTicket(account caller, now time.Time) client.Ticket {
	content := ticketContent{account.session, now.Add(ticketLifetime).Unix()}
	plaintext, _ := binary.Append(nil, binary.LittleEndian, content) // fails only for a variable-size type
	nonce := make([]byte, chacha20poly1305.NonceSizeX)
	_, _ = rand.Read(nonce) // documented never to fail
	sealed := s.aead.Seal(nonce, nonce, plaintext, []byte(account.handle))
	return client.Ticket{Ticket: base64.RawURLEncoding.EncodeToString(sealed), ExpiresAt: time.Unix(content.ExpiresAt, 0).UTC()}
}

func (s ticketSealer) openTicket(ticket, handle string, now time.Time) (caller, error) {
	var content ticketContent
	data, err := base64.RawURLEncoding.DecodeString(ticket)
	if len(data) < chacha20poly1305.NonceSizeX {
		err = io.ErrUnexpectedEOF
	}
	if err == nil {
		data, err = s.aead.Open(nil, data[:chacha20poly1305.NonceSizeX], data[chacha20poly1305.NonceSizeX:], []byte(handle))
	}
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, &content)
	}
	if err != nil || now.Unix() > content.ExpiresAt {
		return caller{}, message.Refuse(message.CodeUnauthorized, "the ticket has expired, or was not issued for account %.80q", handle)
	}
	return caller{handle: handle, session: content.Session}, nil
}

func (h *Handler) createTicket(w http.ResponseWriter, _ *http.Request, account caller) error {
	return writeJSON(w, http.StatusOK, h.tickets.sealTicket(account, time.Now()))
}
