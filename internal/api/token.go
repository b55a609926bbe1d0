package api

import (
	"net/http"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Each way to add a token stores a hash idempotently. A POST differs from a PUT only in that the relay generates the secret,
// so its client cannot repeat it. The relay never learns whether a response arrived, and so revokes no token by itself.

func createDevice(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.NewDevice](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	token := message.GenerateAccountToken(request.Unrestricted)
	created, err := addDevice(r, account, message.Device{Token: message.HashToken(token), Name: request.Name})
	created.Token = token
	return writeResult(w, created, err)
}

func putDevice(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.NewDevice](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	hash, err := message.ParseTokenDigest(r.PathValue("sha256"), request.Unrestricted)
	if err != nil {
		return err
	}
	created, err := addDevice(r, account, message.Device{Token: hash, Name: request.Name})
	return writeResult(w, created, err)
}

// addDevice returns the device as it is stored, which after a repetition may differ from added.
func addDevice(r *http.Request, account caller, added message.Device) (client.Device, error) {
	stored, err := AwaitResult(r.Context(), account.shard, func(now clock.Instant, service message.Service, done func(message.Device, error)) {
		stored := added
		devices, _ := service.ListDevices(account.session) // AddDevice reports the same error
		for _, device := range devices {
			if device.Token == added.Token {
				stored = device
			}
		}
		service.AddDevice(now, account.session, added, func(err error) { done(stored, err) })
	})
	return convertDevice(stored, account), err
}

func (h *Handler) createToken(w http.ResponseWriter, r *http.Request) error {
	isUnrestricted, err := parseFlag(r.URL.Query(), "unrestricted")
	if err != nil {
		return err
	}
	token := message.GenerateAccountToken(isUnrestricted)
	created, err := h.config.Administration.PutToken(r.Context(), r.PathValue("account"), client.HashToken(token))
	created.Token = token
	return writeResult(w, created, err)
}

func (h *Handler) putToken(w http.ResponseWriter, r *http.Request) error {
	isUnrestricted, err := parseFlag(r.URL.Query(), "unrestricted")
	if err != nil {
		return err
	}
	hash := client.TokenHash{SHA256: r.PathValue("sha256"), Unrestricted: isUnrestricted}
	if query := r.URL.Query(); query.Has("replaces") {
		created, err := h.config.Administration.ReplaceToken(r.Context(), r.PathValue("account"), query.Get("replaces"), hash)
		return writeResult(w, created, err)
	}
	created, err := h.config.Administration.PutToken(r.Context(), r.PathValue("account"), hash)
	return writeResult(w, created, err)
}
