package meshtest

// Invariant: a file of accounts yields each new one's valid token once, and the pages of the list hold every account once.

import (
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestFileCreatesItsNewAccountsAndPagesListThem(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const accountCount = 50
		relays, _ := mesh.Start(3)
		home, path := relays[0], mesh.GetPath("accounts.csv")
		relaytest.Must(home.Admin.CreateAccount(t.Context(), client.NewAccount{Account: "member7", ExternalID: "1007"}))
		earlierCount, text := len(home.ListAccounts()), "\ufeffid;account\r\n"
		for index := range accountCount {
			text += fmt.Sprintf("%d;member%d\r\n", 1000+index, index)
		}
		relaytest.Check(os.WriteFile(path, []byte(text+"1003;other\r\n"), 0o600))
		if _, err := home.RunCommand("account", "create", "--from", path); err == nil || !strings.Contains(err.Error(), "line 52") || len(home.ListAccounts()) != earlierCount {
			t.Fatalf("a file with a repeated id gave error %v, expected its line and no account", err)
		}

		relaytest.Check(os.WriteFile(path, []byte(text), 0o600))
		output, err := home.RunCommand("account", "create", "--from", path)
		if err == nil || !strings.Contains(err.Error(), "created 49 of 50") {
			t.Fatalf("a file with an existing account gave error %v, expected 49 of 50", err)
		}
		lines := slices.DeleteFunc(strings.Split(output, "\n"), func(line string) bool { return !strings.Contains(line, ",hmenrol") })
		rows := relaytest.Must(csv.NewReader(strings.NewReader(strings.Join(lines, "\n"))).ReadAll())
		listed := home.ListAccounts()
		for _, row := range rows {
			if identity := relaytest.Must(home.Client.Identify(t.Context(), row[2])); identity.ID != listed[row[0]].ID {
				t.Errorf("the token of %s opens %s, expected %s", row[0], identity.ID, listed[row[0]].ID)
			}
		}
		if len(rows) != accountCount-1 || len(listed) != earlierCount+len(rows) {
			t.Fatalf("printed %d rows and added %d accounts, expected %d", len(rows), len(listed)-earlierCount, accountCount-1)
		}

		for _, limit := range []int{1, 7, len(listed)} {
			var ids []string
			for page := (client.AccountList{}); len(ids) == 0 || page.Next != ""; {
				page = relaytest.Must(home.Admin.ListAccountPage(t.Context(), page.Next, limit))
				for _, account := range page.Accounts {
					ids = append(ids, account.ID)
				}
			}
			if !slices.IsSorted(ids) || len(ids) != len(listed) || len(slices.Compact(ids)) != len(listed) {
				t.Errorf("pages of %d list %d accounts, expected %d distinct ones in order", limit, len(ids), len(listed))
			}
		}
	})
}
