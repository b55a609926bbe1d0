package relay

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// largestAccountCount is the length of client.RelayStatus.LargestAccounts.
const largestAccountCount = 5

// addAccounts adds one shard's storage to status, and returns its problems. The caller holds its mutex.
func (s *shard) addAccounts(status *client.RelayStatus) (problems []problem.Problem) {
	for _, use := range s.node.Delivery.ListLargestAccounts(largestAccountCount) {
		status.LargestAccounts = append(status.LargestAccounts, client.StorageUse{
			Account: use.Account, ReceivedBytes: use.ReceivedBytes, OtherBytes: use.OtherBytes, Full: use.IsFull,
		})
		remedy := "acknowledge its events with every token, or revoke those that are not used"
		if use.AwaitsHistorySpace {
			remedy = "delete conversations from its history, which is full too"
		}
		if use.IsFull {
			problems = append(problems, problem.New(problem.AccountStorageFull, "Account %q fills its share of the storage with %.1f MiB, so messages from or to it are refused or wait. "+
				"Its owner should %s.", use.Account, float64(use.ReceivedBytes+use.OtherBytes)/(1<<20), remedy))
		}
	}
	problems = append(problems, describeShortages(s.node.Delivery.DescribeShortages())...)
	slices.SortStableFunc(status.LargestAccounts, func(a, b client.StorageUse) int {
		return cmp.Compare(b.ReceivedBytes+b.OtherBytes, a.ReceivedBytes+a.OtherBytes)
	})
	status.LargestAccounts = status.LargestAccounts[:min(len(status.LargestAccounts), largestAccountCount)]
	keyless, transferring := s.node.Delivery.Accounts.ListKeylessAccounts(), s.node.Delivery.Accounts.ListTransferringAccounts()
	status.ResidualAccounts += len(keyless) + len(transferring)
	problems = append(problems, s.addLossRemains(status)...)
	if superseded := s.node.Delivery.Accounts.ListSupersededAccounts(); len(superseded) > 0 {
		problems = append(problems, problem.New(problem.AccountSuperseded, "%d accounts, such as %s, are not served, because another relay proved a later move, or their quarantined move or deletion was applied. "+
			`"account discard" sends the messages that arrived here to the new home, "account delete" drops them, and "account rotate-key" serves the account here again.`, len(superseded), superseded[0]))
	}
	if len(transferring) > 0 {
		problems = append(problems, problem.New(problem.AccountStranded, "The log has messages of %d accounts that have left, such as %s, and sends them once the new home is ready and has the same key. "+
			`"account delete ID --force" drops them.`, len(transferring), transferring[0]))
	}
	if len(keyless) > 0 {
		problems = append(problems, problem.New(problem.AccountKeysMissing, "The log has data of %d accounts whose keys are missing, such as %s. "+
			`Run "quarantine apply" if it lists them, restore a newer backup of the keys directory, repeat their "account import", or give them new keys with "account create".`, len(keyless), keyless[0]))
	}
	if blockedCount := s.node.Delivery.Accounts.CountBlockedBackfill(); blockedCount > 0 {
		problems = append(problems, problem.New(problem.AccountsUnreplicated, "The log has no space for the keys or handles of %d accounts, which only the keys directory has. "+
			"They are served; keep a backup of that directory, and free disk space or raise replica.max_log_bytes.", blockedCount))
	}
	if offset := s.node.Clock.MeasureOffset(s.readClock()); offset != 0 {
		problems = append(problems, problem.New(problem.ClockOffset, "This machine's clock differs from its peers' by %v, so its messages show a wrong time. Synchronize it with NTP.", offset))
	}
	return problems
}

func describeShortages(shortages delivery.Shortages) (problems []problem.Problem) {
	if shortages.WaitingCount > 0 {
		problems = append(problems, problem.New(problem.AccountStorageFull, "The histories of %d accounts, such as %q, fill their shares of the storage. Acknowledged events stay in their mailboxes, "+
			"and once those are full, their messages are refused or wait. Free disk space here or on the replicas, raise replica.max_log_bytes, or have the owners delete conversations.",
			shortages.WaitingCount, shortages.WaitingAccount))
	}
	if shortages.RefusesPairs {
		problems = append(problems, problem.New(problem.AccountStorageFull, "The remembered pairs of senders and recipients fill their share of the storage, so an account that has many "+
			"gets no message from a new sender until some expire. Free disk space here or on the replicas, or raise replica.max_log_bytes."))
	}
	return problems
}
