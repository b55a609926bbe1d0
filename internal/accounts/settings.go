package accounts

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// A token or a restriction changes in one step of one shard, which refuses an account that it does not serve.
// So these commands begin no operation.

// findDevices is findRecord for an account that this relay serves. It waits until the account's settings are committed.
func (c *Coordinator) findDevices(t *Task, account string) (record accountstore.Record, devices []message.Device, err error) {
	if record, err = c.index.findRecord(t, account); err == nil {
		devices, err = readCommitted(t, c.shards.getHome(record), record.ID, (*delivery.Engine).ListAccountDevices)
	}
	return record, devices, err
}

// ListTokens returns the valid and the void tokens of account.
func (c *Coordinator) ListTokens(t *Task, account string) (tokens []client.Token, err error) {
	_, devices, err := c.findDevices(t, account)
	for _, device := range devices {
		tokens = append(tokens, client.Token{
			ID: device.Token.FormatID(), Name: cmp.Or(device.Token.GetPlaceholderName(), device.Name),
			Unrestricted: device.Token.IsUnrestricted(), Void: device.IsVoid, Placeholder: device.Token.IsPlaceholder(),
		})
	}
	return tokens, err
}

// AddToken returns once hash opens account. A repetition succeeds.
func (c *Coordinator) AddToken(t *Task, account string, hash message.TokenHash) error {
	return c.commitToken(t, account, hash, (*delivery.Engine).AddToken)
}

// ReplaceToken gives the device of the void token with tokenID the token hash.
func (c *Coordinator) ReplaceToken(t *Task, account, tokenID string, hash message.TokenHash) error {
	return c.commitToken(t, account, hash, func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
		engine.ReplaceToken(now, id, tokenID, hash, done)
	})
}

// tokenAddition makes hash a token of an account.
type tokenAddition func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error))

func (c *Coordinator) commitToken(t *Task, account string, hash message.TokenHash, add tokenAddition) error {
	record, devices, err := c.findDevices(t, account)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(devices, func(device message.Device) bool { return device.Token.IsPlaceholder() && !device.IsVoid }) {
		return message.Refuse(message.CodeConflict, "account %q is in the sign-up pool; only an invitation opens it", account)
	}
	if err := c.shards.checkTokenUnused(record.ID, hash); err != nil {
		return err
	}
	return c.shards.getHome(record).commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) { add(n.Delivery, now, record.ID, hash, done) })
}

// RevokeToken ends the token with tokenID. It waits for no earlier commit.
func (c *Coordinator) RevokeToken(t *Task, account, tokenID string) error {
	record, err := c.index.findRecord(t, account)
	if err != nil {
		return err
	}
	var devices []message.Device
	home := c.shards.getHome(record)
	if home.driver.ReadNode(func(n *node.Node) { devices, err = n.Delivery.ListAccountDevices(record.ID) }); err != nil {
		return err
	}
	index := slices.IndexFunc(devices, func(device message.Device) bool { return device.Token.FormatID() == tokenID })
	if index < 0 {
		if _, _, err := c.findDevices(t, record.ID.String()); err != nil { // the absence may be uncommitted
			return err
		}
		return message.Refuse(message.CodeNotFound, "account %q has no such token", account)
	}
	return home.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		n.Delivery.RevokeToken(now, record.ID, devices[index].Token, done)
	})
}

// GetRestriction returns the committed restriction of account.
func (c *Coordinator) GetRestriction(t *Task, account string) (message.Restriction, error) {
	record, err := c.index.findRecord(t, account)
	if err != nil {
		return message.Restriction{}, err
	}
	return readCommitted(t, c.shards.getHome(record), record.ID, (*delivery.Engine).GetRestriction)
}

// UpdateRestriction reads and writes in one step of the shard, so that no concurrent update is lost.
func (c *Coordinator) UpdateRestriction(t *Task, account string, update client.RestrictionUpdate) (message.Restriction, error) {
	record, err := c.index.findRecord(t, account)
	if err != nil {
		return message.Restriction{}, err
	}
	var fields []message.PolicyField
	home := c.shards.getHome(record)
	restriction, err := commitResult(t, home, func(now clock.Instant, n *node.Node, done func(message.Restriction, error)) {
		restriction, err := n.Delivery.GetRestriction(record.ID)
		if err != nil {
			done(restriction, err)
			return
		}
		if update.Suspended != nil {
			restriction.IsSuspended, fields = *update.Suspended, append(fields, message.FieldIsSuspended)
		}
		if update.MessagesPerHour != nil {
			restriction.MessagesPerHour, fields = *update.MessagesPerHour, append(fields, message.FieldMessagesPerHour)
		}
		n.Delivery.SetRestriction(now, record.ID, restriction, fields, func(err error) { done(restriction, err) })
	})
	if err != nil {
		return restriction, err
	}
	return restriction, c.shards.recordRestrictionChoice(t, home, record.ID, restriction, fields)
}
