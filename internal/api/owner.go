package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// relayTagLength is the number of hexadecimal digits in the short form of a relay ID.
const relayTagLength = 16

// listOwnerRoutes returns the operations with which an owner manages an account.
func (h *Handler) listOwnerRoutes() []route {
	const accountPath = "/v1/accounts/{account}"
	routes := []route{
		{http.MethodGet, "/v1/whoami", h.requireLeaseOfToken(h.identifyToken)},
		{http.MethodGet, accountPath + "/tokens", h.requireAccount(listDevices)},
		{http.MethodPost, accountPath + "/tokens", h.requireAccount(createDevice)},
		{http.MethodPut, accountPath + "/token-hashes/{sha256}", h.requireAccount(putDevice)},
		{http.MethodPut, accountPath + "/tokens/{token_id}", h.requireAccount(renameDevice)},
		{http.MethodDelete, accountPath + "/tokens/{token_id}", h.requireAccount(revokeDevice)},
		{http.MethodGet, "/v1/push/key", h.getPushKey},
		{http.MethodPut, accountPath + "/push", h.requireAccount(h.subscribePush)},
		{http.MethodDelete, accountPath + "/push", h.requireAccount(unsubscribePush)},
		{http.MethodGet, accountPath + "/allows", h.requireAccount(listAllowed)},
		{http.MethodPut, accountPath + "/allows/{handle}", h.requireAccount(setAllowed)},
		{http.MethodDelete, accountPath + "/allows/{handle}", h.requireAccount(setAllowed)},
		{http.MethodGet, accountPath + "/preferences", h.requireAccount(getPreferences)},
		{http.MethodPut, accountPath + "/preferences", h.requireAccount(updatePreferences)},
	}
	if h.config.Administration != nil {
		routes = append(routes, route{http.MethodPost, accountPath + "/export", h.exportOwnAccount})
	}
	return routes
}

// writeCommitted answers with an empty object once change is durable.
func writeCommitted(w http.ResponseWriter, r *http.Request, account caller, change func(clock.Instant, message.Service, func(error))) error {
	return writeResult(w, struct{}{}, AwaitCommit(r.Context(), account.shard, change))
}

// identifyToken asks every shard. One that cannot answer yet may be the token's.
func (h *Handler) identifyToken(w http.ResponseWriter, r *http.Request) error {
	token, err := hashBearerToken(r)
	if err != nil {
		return err
	}
	for index := range h.backend.ShardCount() {
		owner, shardError := h.findTokenOwner(index, token)
		if shardError == nil {
			h.setTimeHeader(w)
			return writeJSON(w, http.StatusOK, client.Identity{Account: owner.handle, ID: owner.session.Account.String(), TokenID: token.FormatID()})
		}
		if err == nil || message.HasCode(err, message.CodeUnauthorized) {
			err = shardError
		}
	}
	return err
}

func convertDevice(device message.Device, account caller) client.Device {
	return client.Device{
		ID: device.Token.FormatID(), Name: device.Name, Unrestricted: device.Token.IsUnrestricted(),
		Current: device.Token == account.session.Token, Dormant: device.IsDormant, Void: device.IsVoid, Push: device.Push.Endpoint != "",
	}
}

func convertCreatedToken(event *message.Event) client.CreatedToken {
	token := event.Token
	return client.CreatedToken{ID: token.Hash.FormatID(), Name: token.Name, Unrestricted: token.Hash.IsUnrestricted(), ByOperator: token.IsByOperator, CreatedAt: event.SentAt}
}

func listDevices(w http.ResponseWriter, r *http.Request, account caller) error {
	devices, err := querySettings(r.Context(), account, func(service message.Service) ([]message.Device, error) { return service.ListDevices(account.session) })
	var list client.DeviceList
	for _, device := range devices {
		list.Tokens = append(list.Tokens, convertDevice(device, account))
	}
	return writeResult(w, list, err)
}

func renameDevice(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.DeviceName](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	tokenID := r.PathValue("token_id")
	return writeCommitted(w, r, account, func(now clock.Instant, service message.Service, done func(error)) {
		service.RenameDevice(now, account.session, tokenID, request.Name, done)
	})
}

func revokeDevice(w http.ResponseWriter, r *http.Request, account caller) error {
	tokenID := r.PathValue("token_id")
	return writeCommitted(w, r, account, func(now clock.Instant, service message.Service, done func(error)) {
		service.RemoveDevice(now, account.session, tokenID, done)
	})
}

func (h *Handler) getPushKey(w http.ResponseWriter, _ *http.Request) error {
	return writeJSON(w, http.StatusOK, client.PushKey{PublicKey: h.config.PushKey})
}

func (h *Handler) subscribePush(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.PushSubscription](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	subscription, err := h.config.Push.ParseSubscription(request.Endpoint, request.Keys.PublicKey, request.Keys.AuthSecret)
	if signer := r.Header.Get(pushSignerHeader); signer != "" && err == nil {
		err = identity.DecodeHex(subscription.Signer[:], []byte(signer), pushSignerHeader)
	}
	if err != nil {
		return message.Refuse(message.CodeInvalid, "%v", err)
	}
	return savePushSubscription(w, r, account, subscription)
}

func unsubscribePush(w http.ResponseWriter, r *http.Request, account caller) error {
	return savePushSubscription(w, r, account, message.PushSubscription{})
}

func savePushSubscription(w http.ResponseWriter, r *http.Request, account caller, subscription message.PushSubscription) error {
	return writeCommitted(w, r, account, func(now clock.Instant, service message.Service, done func(error)) {
		service.SetPushSubscription(now, account.session, subscription, done)
	})
}

// acceptances has the name of each message.Acceptance.
var acceptances = [message.AcceptanceCount]client.Acceptance{client.AcceptAnyone, client.AcceptFollowed, client.AcceptRequests}

// ConvertPreferences returns the form of stored that the API has.
func ConvertPreferences(stored message.Preferences) client.Preferences {
	return client.Preferences{Accept: acceptances[stored.Accept], StrangerQuota: stored.StrangerQuota, HistoryDays: uint32(stored.HistoryDays)}
}

func getPreferences(w http.ResponseWriter, r *http.Request, account caller) error {
	stored, err := querySettings(r.Context(), account, func(service message.Service) (message.Preferences, error) {
		return service.GetPreferences(account.session)
	})
	return writeResult(w, ConvertPreferences(stored), err)
}

// updatePreferences reads and writes in one step of the shard, so that no concurrent update is lost.
func updatePreferences(w http.ResponseWriter, r *http.Request, account caller) error {
	update, err := decodeRequest[client.PreferencesUpdate](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	if accept := update.Accept; accept != nil && !slices.Contains(acceptances[:], *accept) {
		return message.Refuse(message.CodeInvalid, "accept is %.40q, expected one of %q", *accept, acceptances)
	}
	if days := update.HistoryDays; days != nil && *days > message.MaxHistoryDays {
		return message.Refuse(message.CodeInvalid, "history_days is %d, the limit is %d", *days, message.MaxHistoryDays)
	}
	stored, err := AwaitResult(r.Context(), account.shard, func(now clock.Instant, service message.Service, done func(message.Preferences, error)) {
		preferences, err := service.GetPreferences(account.session)
		if err != nil {
			done(preferences, err)
			return
		}
		var fields []message.PolicyField
		if update.Accept != nil {
			preferences.Accept, fields = message.Acceptance(slices.Index(acceptances[:], *update.Accept)), append(fields, message.FieldAccept)
		}
		if update.StrangerQuota != nil {
			preferences.StrangerQuota, fields = *update.StrangerQuota, append(fields, message.FieldStrangerQuota)
		}
		if update.HistoryDays != nil {
			preferences.HistoryDays, fields = uint16(*update.HistoryDays), append(fields, message.FieldHistoryDays)
		}
		service.SetPreferences(now, account.session, preferences, fields, func(err error) { done(preferences, err) })
	})
	return writeResult(w, ConvertPreferences(stored), err)
}

// isExportedOwner reports whether the authentication of account failed with err only because it has been exported.
func isExportedOwner(account caller, err error) bool {
	return isMoveRefusal(err) && account.session != message.Session{}
}

// exportOwnAccount also accepts an account that is exported and not yet imported, so that a broken download can be repeated.
func (h *Handler) exportOwnAccount(w http.ResponseWriter, r *http.Request) error {
	account, err := h.authenticateAccount(r)
	if err != nil && !isExportedOwner(account, err) {
		return err
	}
	isExported := err != nil
	checkToken := func(service message.Service) { err = service.CheckUnrestricted(account.session) }
	if account.shard.shard.Query(checkToken); err == nil && isExported && h.config.CheckNotImported != nil {
		if err := h.config.CheckNotImported(r.Context(), account.session.Account); err != nil {
			return err
		}
		account.shard.shard.Query(checkToken)
	}
	if err != nil {
		return err
	}
	if err := h.checkDestination(r.URL.Query()); err != nil {
		return err
	}
	return h.serveAccount(w, r, account, streamRequest, func(w http.ResponseWriter, r *http.Request, account caller) error {
		return h.writeExport(w, r, account.session.Account.String(), false)
	})
}

// checkDestination keeps an owner from retiring an account in favour of the relay that it is on.
// With "redirect", that takes back an earlier export.
func (h *Handler) checkDestination(query url.Values) error {
	destination := strings.ToLower(query.Get("to"))
	if len(destination) >= relayTagLength && query.Get("redirect") != "true" && strings.HasPrefix(h.backend.GetStatus().RelayID, destination) {
		return message.Refuse(message.CodeInvalid, "to is this relay's own ID, expected that of the new relay")
	}
	return nil
}

func (h *Handler) updateRestriction(w http.ResponseWriter, r *http.Request) error {
	update, err := decodeRequest[client.RestrictionUpdate](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	restriction, err := h.config.Administration.UpdateRestriction(r.Context(), r.PathValue("account"), update)
	return writeResult(w, restriction, err)
}
