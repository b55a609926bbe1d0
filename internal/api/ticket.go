package api

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

const ticketLifetime = time.Minute

// ticketSealer issues the credentials that may appear in a URL. A ticket is an encrypted session,
// so the relay stores nothing per ticket. The key lasts for one process, so the layout needs no version.
type ticketSealer struct{ aead cipher.AEAD }

type ticketContent struct {
	Session   message.Session
	ExpiresAt int64 // Unix seconds
}

func newTicketSealer() (ticketSealer, error) {
	var key [32]byte
	_, _ = rand.Read(key[:]) // documented never to fail
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return ticketSealer{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return ticketSealer{aead}, err
}

func (s ticketSealer) sealTicket(account caller, now time.Time) client.Ticket {
	content := ticketContent{account.session, now.Add(ticketLifetime).Unix()}
	plaintext, _ := binary.Append(nil, binary.LittleEndian, content) // fails only for a variable-size type
	sealed := s.aead.Seal(nil, nil, plaintext, []byte(account.handle))
	return client.Ticket{Ticket: base64.RawURLEncoding.EncodeToString(sealed), ExpiresAt: time.Unix(content.ExpiresAt, 0).UTC()}
}

func (s ticketSealer) openTicket(ticket, handle string, now time.Time) (caller, error) {
	var content ticketContent
	data, err := base64.RawURLEncoding.DecodeString(ticket)
	if err == nil {
		data, err = s.aead.Open(nil, nil, data, []byte(handle))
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
