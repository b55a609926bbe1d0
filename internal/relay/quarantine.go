package relay

import (
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/delivery/hosting"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// maxListedQuarantine bounds the quarantined accounts of one shard that the status names and counts.
const maxListedQuarantine = 10

// addLossRemains returns what a data loss has left for the operator to do. The caller holds the shard's mutex.
func (s *shard) addLossRemains(status *client.RelayStatus) (problems []problem.Problem) {
	if id, found := s.node.Delivery.FindVoidTokenAccount(); found {
		problems = append(problems, problem.New(problem.TokensVoid, "Accounts such as %s have void tokens, because a missing record may have revoked them. "+
			`"account token reissue --all" issues a new token for each device.`, id))
	}
	var names []string
	for listed := range s.node.Delivery.Salvage.ListQuarantine() {
		if names = append(names, listed.Name); len(names) == maxListedQuarantine {
			break
		}
	}
	if status.ResidualAccounts += len(names); len(names) > 0 {
		problems = append(problems, problem.New(problem.AccountQuarantined, "Records that turned up after a data loss create, delete, move or change accounts, such as %s. "+
			`"quarantine list" shows these changes, and "quarantine apply" or "quarantine discard" resolves them.`, strings.Join(names, ", ")))
	}
	return problems
}

func convertQuarantined(listed hosting.Quarantined) client.QuarantinedAccount {
	converted := client.QuarantinedAccount{
		Account: listed.Name, ID: listed.Account.String(), Keys: listed.HasKeys, Deleted: listed.IsDeleted, Blocked: listed.Blocked, Unblocked: listed.Unblocked,
		Allowed: listed.Allowed, Disallowed: listed.Disallowed, Withheld: listed.WithheldCount, OperatorBlocked: listed.IsBlockedByOperator,
		OtherCreation: listed.JoinsCreations && listed.WithheldCount == 0,
	}
	if listed.MovedTo != 0 {
		converted.MovedTo = listed.MovedTo.String()
	}
	if listed.Preferences != nil {
		converted.Preferences = new(api.ConvertPreferences(*listed.Preferences))
	}
	if listed.Restriction != nil {
		converted.Restriction = new(convertRestriction(*listed.Restriction))
	}
	return converted
}
