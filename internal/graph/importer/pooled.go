package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Pooled accounts come from relays' sign-up requests, so the publishing network's exports need not list them. That network
// owns the handles: a pooled account returns to its provisional one when the network gives its handle to another account.

const formatDisplacement = "the handle %q has passed to another account, so the account %s of a sign-up is called %q again"

// keepPooledAccounts adds the pooled accounts of the previous snapshot that the accounts file lacks, under their provisional
// handles, and the keys of those that it lists without one.
func (m *importer) keepPooledAccounts(context.Context) error {
	previous := m.builder.Previous
	if previous == nil {
		return nil
	}
	listed := map[identity.AccountID]int{}
	for ordinal, account := range m.builder.Accounts() {
		if account.ID.IsPooled() {
			listed[account.ID] = ordinal
		}
	}
	for index := range graph.Index(previous.AccountCount()) {
		if !previous.ID(index).IsPooled() || previous.IsRemoved(index) {
			continue
		}
		account := previous.Account(index)
		if ordinal, isListed := listed[account.ID]; isListed {
			if key := &m.builder.Accounts()[ordinal].PublicKey; key.IsZero() {
				*key = account.PublicKey
			}
			continue
		}
		claim := claimedHandle{handle: account.Handle}
		account.Handle = account.ID.FormatProvisionalHandle()
		if _, isTaken := m.ordinals[account.Handle]; isTaken {
			return fmt.Errorf("%s: %q is the provisional handle of a sign-up; give it the id %s, or delete the row", describePath(m.options.AccountsPath), account.Handle, account.ID)
		}
		if claim.ordinal = m.addAccount(account); claim.handle != account.Handle {
			m.claimedHandles = append(m.claimedHandles, claim)
		}
	}
	return nil
}

// claimedHandle is the handle that the previous snapshot has granted to a pooled account.
type claimedHandle struct {
	ordinal int32
	handle  string
}

// restoreClaimedHandles follows the files that can name an account. Only its ID identifies a pooled account there, so a handle
// that they use is another account's.
func (m *importer) restoreClaimedHandles(context.Context) error {
	for _, claim := range m.claimedHandles {
		account := &m.builder.Accounts()[claim.ordinal]
		if _, isTaken := m.ordinals[claim.handle]; isTaken {
			m.logf(m.options.PreviousPath, formatDisplacement, claim.handle, account.ID, account.Handle)
		} else {
			account.Handle, m.ordinals[claim.handle] = claim.handle, claim.ordinal
		}
	}
	return nil
}

// checkReplacedOutput refuses an import that would replace the only listing of sign-ups with a snapshot that lacks them.
func (m *importer) checkReplacedOutput(context.Context) error {
	if m.builder.Previous != nil || m.options.AllowShrink {
		return nil
	}
	replaced, err := graph.Open(m.options.OutputPath)
	if err != nil {
		return nil //nolint:nilerr // there is no snapshot to lose
	}
	defer replaced.Close()
	pooledCount := 0
	for _, account := range m.builder.Accounts() {
		if account.ID.IsPooled() {
			pooledCount++
		}
	}
	return graph.CheckPooledCount(pooledCount, replaced.Summarize().PooledCount, m.options.OutputPath)
}

// displacePooledAccount frees handle for the account id, if a pooled account has claimed it.
func (a *applier) displacePooledAccount(handle string, id identity.AccountID) error {
	index, isTaken := a.editor.FindHandle(handle)
	if !isTaken {
		return nil
	}
	holder := a.editor.GetAccount(index)
	if holder.ID == id || !holder.ID.IsPooled() {
		return nil
	}
	holder.Handle = holder.ID.FormatProvisionalHandle()
	a.logf(a.files.ChangesPath, formatDisplacement, handle, holder.ID, holder.Handle)
	return a.editor.PutAccount(holder)
}

// WriteRequests writes a relay's requests as a file for ChangeFiles.RequestsPaths.
func WriteRequests(output io.Writer, requests []client.SignUpRequest) error {
	buffered := bufio.NewWriter(output)
	fmt.Fprintln(buffered, "change,account,value")
	for _, request := range requests {
		fmt.Fprintf(buffered, "%s,\"%s\",%s\n", request.Change, strings.ReplaceAll(request.Account, `"`, `""`), request.Value)
	}
	return buffered.Flush()
}

// applyRequests applies one relay's file. That is untrusted, so nothing in it is an error. Each row stands by itself.
func (a *applier) applyRequests(ctx context.Context, path string) error {
	reservationCount := 0
	err := a.readChanges(ctx, path, func(request change) error {
		cause := fmt.Errorf("change is %.40q, expected %s or %s", request.kind, enrolment.ChangeReserve, enrolment.ChangeClaim)
		switch request.kind {
		case enrolment.ChangeReserve:
			cause = a.reserveAccount(request, &reservationCount)
		case enrolment.ChangeClaim:
			cause = a.claimHandle(request)
		}
		return a.skipChange(request, cause)
	})
	if malformed, isMalformed := errors.AsType[lineError](err); isMalformed && !a.options.Strict && ctx.Err() == nil {
		return a.skipRow(path, malformed.number, fmt.Errorf("%w; the rest of the file is skipped too", malformed.cause))
	} else if errors.Is(err, errEmptyFile) {
		return a.skipRow(path, 1, err)
	}
	return err
}

// reserveAccount adds a pooled account, without stake. count is the number that its file has added so far.
func (a *applier) reserveAccount(request change, count *int) error {
	record, err := enrolment.Parse(request.value)
	if err != nil {
		return err
	}
	switch index, exists := a.editor.FindID(record.Account); {
	case record.Account != identity.DerivePooledID(record.PublicKey) || request.handle != record.Account.FormatProvisionalHandle():
		return fmt.Errorf("the record is not that of the pooled account %.80q", request.handle)
	case exists && a.editor.GetAccount(index).Handle == "":
		return fmt.Errorf("account %s has been removed", record.Account)
	case exists: // the relay repeats a request until its epoch is active
		return nil
	case *count >= a.files.MaxReservations:
		return fmt.Errorf("the file has already added %d accounts, the limit of --max-reservations", *count)
	}
	*count++
	return a.editor.PutAccount(graph.Account{ID: record.Account, Handle: request.handle, PublicKey: record.PublicKey})
}

// claimHandle renames a pooled account that still has its provisional handle.
func (a *applier) claimHandle(request change) error {
	claim, err := enrolment.ParseClaim(request.value)
	if err != nil {
		return err
	}
	var account graph.Account
	if index, found := a.editor.FindID(claim.Account); found {
		account = a.editor.GetAccount(index)
	}
	switch {
	case account.Handle == request.handle:
		return nil
	case !claim.Account.IsPooled() || account.Handle != claim.Account.FormatProvisionalHandle():
		return fmt.Errorf("account %s is not in the graph under a provisional handle", claim.Account)
	case !claim.IsSignedBy(account.PublicKey, request.handle):
		return fmt.Errorf("the claim is not signed for the handle %.80q with the key of account %s", request.handle, claim.Account)
	}
	if err := enrolment.CheckClaimedHandle(request.handle); err != nil {
		return err
	}
	account.Handle = request.handle
	return a.editor.PutAccount(account)
}
