package grouplink

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// InvitationPrefix starts every invitation.
	InvitationPrefix = "hmg1_"
	// admissionTimeout bounds one attempt to join, and joinTimeout all of them.
	admissionTimeout = 5 * time.Second
	joinTimeout      = 15 * time.Second
)

// invitation has no key. Its secret is a MAC of its expiry, so any machine can check it, and none stores it.
type invitation struct {
	Addresses []string          `json:"addresses"`
	PublicKey ed25519.PublicKey `json:"public_key"` // of the group's certificate
	Network   string            `json:"network"`
	ExpiresAt int64             `json:"expires_at"` // Unix seconds
	Secret    []byte            `json:"secret"`
}

// Admission is what a group gives a machine that joins it.
type Admission struct {
	Seed       []byte    `json:"seed"` // an identity.Seed
	ShardCount int       `json:"shard_count"`
	VoterCount int       `json:"voter_count"`
	AdminToken string    `json:"admin_token"`
	Self       Machine   `json:"self"`
	Others     []Machine `json:"others"`
}

type joinRequest struct {
	ExpiresAt int64   `json:"expires_at"`
	Secret    []byte  `json:"secret"`
	Machine   Machine `json:"machine"`
}

type joinResponse struct {
	Admission Admission    `json:"admission,omitzero"`
	Code      message.Code `json:"code,omitzero"` // of a refusal
	Detail    string       `json:"detail,omitzero"`
}

func (n *Network) deriveSecret(expiresAt int64) []byte {
	key := DeriveKey(n.config.Seed, "invitation")
	mac := hmac.New(sha256.New, key[:])
	mac.Write(binary.LittleEndian.AppendUint64(nil, uint64(expiresAt)))
	return mac.Sum(nil)
}

// CreateInvitation returns the text with which machines of that network can join until expiresAt.
func (n *Network) CreateInvitation(network string, expiresAt time.Time) string {
	created := invitation{PublicKey: n.credentials.publicKey, Network: network, ExpiresAt: expiresAt.Unix(), Secret: n.deriveSecret(expiresAt.Unix())}
	for _, machine := range n.ListMachines() {
		if !n.config.IsRemoved(machine.ID) {
			created.Addresses = append(created.Addresses, machine.Address)
		}
	}
	encoded, _ := json.Marshal(created) // its types cannot fail
	return InvitationPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

func parseInvitation(text string) (parsed invitation, err error) {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), InvitationPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || json.Unmarshal(decoded, &parsed) != nil || len(parsed.Addresses) == 0 || len(parsed.PublicKey) != ed25519.PublicKeySize {
		return parsed, message.Refuse(message.CodeInvalid, `the invitation is malformed, expected the whole output of "hypermesh group invite"`)
	}
	return parsed, nil
}

// IsOwnInvitation reports whether text is an invitation to this group, which may have expired.
func (n *Network) IsOwnInvitation(text string) bool {
	parsed, err := parseInvitation(text)
	return err == nil && parsed.PublicKey.Equal(n.credentials.publicKey)
}

func (n *Network) answerJoin(connection *tls.Conn) error {
	var request joinRequest
	if err := cmp.Or(newFrameReader(connection).readJSON(&request), connection.SetDeadline(time.Now().Add(2*admissionTimeout))); err != nil {
		return err
	}
	admission, err := n.admitMachine(&request)
	if refusal, isRefusal := errors.AsType[*message.Refusal](err); isRefusal {
		return writeJSON(connection, joinResponse{Code: refusal.Code, Detail: refusal.Detail})
	} else if err != nil {
		return writeJSON(connection, joinResponse{Code: message.CodeNotReady, Detail: err.Error()})
	}
	return writeJSON(connection, joinResponse{Admission: admission})
}

func (n *Network) admitMachine(request *joinRequest) (Admission, error) {
	switch expiresAt := time.Unix(request.ExpiresAt, 0); {
	case !hmac.Equal(request.Secret, n.deriveSecret(request.ExpiresAt)):
		return Admission{}, message.Refuse(message.CodeForbidden, "the invitation was not issued by this group")
	case n.config.ReadCalendar().After(expiresAt):
		return Admission{}, message.Refuse(message.CodeForbidden, `the invitation expired at %s; "hypermesh group invite" issues another`, expiresAt.UTC().Format(time.RFC3339))
	}
	ctx, cancel := context.WithTimeout(n.running, admissionTimeout)
	defer cancel()
	return n.config.HandleJoin(ctx, request.Machine)
}

// Join asks the machines that an invitation names, in turn, until the leader has decided on joining. Its error is a *message.Refusal.
func Join(ctx context.Context, text, network string, joining Machine) (Admission, error) {
	parsed, err := parseInvitation(text)
	if err != nil {
		return Admission{}, err
	}
	if parsed.Network != network {
		return Admission{}, message.Refuse(message.CodeConflict, "the invitation is for network %.16s, and this relay is in network %.16s", parsed.Network, network)
	}
	for deadline := time.Now().Add(joinTimeout); ; {
		var failures []string
		for _, address := range parsed.Addresses {
			response, err := requestAdmission(ctx, address, parsed, joining)
			switch {
			case err != nil:
				failures = append(failures, fmt.Sprintf("%s: %v", address, err))
			case response.Code.IsTemporary():
				failures = append(failures, fmt.Sprintf("%s: %s", address, response.Detail))
			case response.Code != "":
				return Admission{}, message.Refuse(response.Code, "%s", response.Detail)
			default:
				return response.Admission, nil
			}
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, keepaliveInterval) {
			return Admission{}, message.RefuseTemporarily(message.CodeNotReady, "no machine of the group has admitted this one: %s", strings.Join(failures, "; "))
		}
	}
}

func requestAdmission(ctx context.Context, address string, parsed invitation, joining Machine) (response joinResponse, err error) {
	connection, err := dialTLS(ctx, address, newClientConfig(protocolJoin, parsed.PublicKey), func(timeout time.Duration) time.Duration { return timeout })
	if err != nil {
		return response, err
	}
	defer connection.Close()
	if err := cmp.Or(connection.SetDeadline(time.Now().Add(2*admissionTimeout)), writeJSON(connection, joinRequest{parsed.ExpiresAt, parsed.Secret, joining})); err != nil {
		return response, err
	}
	if err = newFrameReader(connection).readJSON(&response); err == nil && response.Code == "" && len(response.Admission.Seed) != len(identity.Seed{}) {
		err = errors.New("the response has no key")
	}
	return response, err
}
