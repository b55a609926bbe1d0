package client

import (
	"context"
	"net/http"
)

// QuarantinedAccount is how records that turned up after a data loss differ from an account's present state.
// The relay has not applied them, because a record that is still missing may have undone them.
type QuarantinedAccount struct {
	Account     string       `json:"account"` // its handle in the active epoch, or its ID
	ID          string       `json:"id"`
	Keys        bool         `json:"keys,omitzero"`     // it was created, imported or taken back
	Deleted     bool         `json:"deleted,omitzero"`  // as its last change
	MovedTo     string       `json:"moved_to,omitzero"` // the ID of a relay, as its last change
	Withheld    int          `json:"withheld,omitzero"` // the number of messages of an earlier creation, whose owner may be another
	Blocked     []string     `json:"blocked,omitzero"`
	Unblocked   []string     `json:"unblocked,omitzero"`
	Allowed     []string     `json:"allowed,omitzero"`
	Disallowed  []string     `json:"disallowed,omitzero"`
	Preferences *Preferences `json:"preferences,omitzero"`
	Restriction *Restriction `json:"restriction,omitzero"`
	// OtherCreation is the warning of Withheld for a creation that has no messages: its keys and settings would join another's account.
	OtherCreation bool `json:"other_creation,omitzero"`
	// OperatorBlocked is set if the operator's block list gained (true) or lost (false) this account, which any relay may host.
	OperatorBlocked *bool `json:"operator_blocked,omitzero"`
}

// QuarantineList is the response body that lists the quarantine.
type QuarantineList struct {
	Accounts []QuarantinedAccount `json:"accounts"`
}

// ListQuarantine returns the accounts that have quarantined changes.
func (a *Admin) ListQuarantine(ctx context.Context) ([]QuarantinedAccount, error) {
	list, err := callJSON[QuarantineList](ctx, a.client, a.newRequest(http.MethodGet, "/v1/admin/quarantine"), nil)
	return list.Accounts, err
}

// ApplyQuarantine applies an account's quarantined changes. A restored account has void tokens. A deleted or
// moved one stops being served, and keeps its data until DiscardAccount or DeleteAccount.
func (a *Admin) ApplyQuarantine(ctx context.Context, account string) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/quarantine/"+escapeSegment(account)+"/apply"), nil)
	return err
}

// DiscardQuarantine deletes an account's quarantined changes and keys.
func (a *Admin) DiscardQuarantine(ctx context.Context, account string) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(http.MethodDelete, "/v1/admin/quarantine/"+escapeSegment(account)), nil)
	return err
}
