package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestQuotedHandleIsItsOwnAccount(t *testing.T) {
	for _, handle := range []string{"a ", " a", "a\u00a0", "\ufeffa", "\u3000", " ", "(1 row)", "NULL", `\N`} {
		for _, accounts := range []string{"account,stake\n\"a\",1\n\"%s\",1\n", "id,note,account\n1,,a\n2,\"two\nlines\", \"%s\"\n"} {
			files := input{follows: fmt.Sprintf("follower,followee\na,\"%s\"\n", handle), accounts: fmt.Sprintf(accounts, handle)}
			snapshot := mustImport(t, files.writeFiles(t))
			if actual := formatFollows(snapshot); snapshot.AccountCount() != 2 || actual != "a>"+handle {
				t.Errorf("handle %q: %d accounts with the follows %q", handle, snapshot.AccountCount(), actual)
			}
		}
	}
}

func TestSimilarHandleCannotEnrolAnotherAccount(t *testing.T) {
	key := identity.NewPrivateKey(identity.Seed{1})
	record := enrolment.Sign(identity.DeriveAccountID("\u00e9"), key, time.Unix(0, 0)).String()
	const follows, header = "follower,followee\n\u00e9,b\n", "account,enrolment\n"
	for _, test := range []struct{ accounts, enrolments, expected string }{
		{"", header + "\u00e9 ," + record, "or another one"},
		{"", header + " \u00e9,\"" + record + "\"", "or another one"},
		{"", header + "\ufeff\u00e9," + record, "or another one"},
		{"", "enrolment, account\n" + record + ", \u00e9 ", "or another one"},
		{"", " account | enrolment\n \u00e9\u00a0 | " + record, "or another one"},
		{"", header + "\"\u00e9 \"," + record, "no account is called"},
		{"account\n\"\u00e9 \"\n", header + "\"\u00e9 \"," + record, "for a different account"},
		{"", header + "\u00e9," + record + "\n\"e\u0301\"," + record, "one account or two"},
		{"account\n\u00e9\n\u00e9 \n", "", "one account or two"},
		{"account\n\u00e9\ne\u0301\n", "", "one account or two"},
	} {
		_, err := Import(t.Context(), input{follows, test.accounts, test.enrolments}.writeStrict(t))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+q: got error %v", test, err)
		}
	}
	aligned := input{follows: follows, enrolments: " account | enrolment\n \u00e9       | " + record}
	if findAccount(t, mustImport(t, aligned.writeFiles(t)), "\u00e9").PublicKey != key.Public() {
		t.Error("the record in a file with aligned columns was not applied")
	}
}
