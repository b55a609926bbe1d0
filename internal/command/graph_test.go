package command

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// tables is the input of "graph import". Without follows, alice follows bob.
type tables struct{ follows, accounts, enrolments string }

func writeFile(t *testing.T, name, content string) {
	if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func mustRunCommand(t *testing.T, commandLine string) map[string]any {
	t.Helper()
	result, err := runPublisherCommand(t, commandLine)
	if err != nil {
		t.Fatalf("%s: %v", commandLine, err)
	}
	return result
}

// importTables writes and returns graph.snapshot in the working directory.
func importTables(t *testing.T, input tables, flags string) (snapshot []byte, err error) {
	for name, content := range map[string]string{"follows": cmp.Or(input.follows, "follower,followee\nalice,bob\n"), "accounts": input.accounts, "enrolments": input.enrolments} {
		if content != "" {
			writeFile(t, name+".csv", content)
			flags += fmt.Sprintf(" --%s %[1]s.csv", name)
		}
	}
	if _, err := runPublisherCommand(t, "graph import --out graph.snapshot "+flags); err != nil {
		return nil, err
	}
	return os.ReadFile("graph.snapshot")
}

// createRecords enters an empty directory with a network, and returns an enrolment record from another relay for each of handles.
func createRecords(t *testing.T, handles ...string) (records []any) {
	t.Chdir(t.TempDir())
	mustRunCommand(t, "network init --name test --test --bootstrap relay.invalid:7400")
	for index, handle := range handles {
		mustRunCommand(t, fmt.Sprint("init --network network.json --dir relay", index))
		records = append(records, mustRunCommand(t, fmt.Sprint("account create --force ", handle, " --dir relay", index))["enrolment"])
	}
	return records
}

// formatFollows writes a header, and follows among letter1 to letter49 for each of letters. %[1]s is the follower.
func formatFollows(rowFormat, letters string) string {
	text := fmt.Sprintf(rowFormat+"\n", "follower", "followee")
	for _, letter := range letters {
		for index := 1; index < 50; index++ {
			text += fmt.Sprintf(rowFormat+"\n", fmt.Sprintf("%c%d", letter, index), fmt.Sprintf("%c%d", letter, index/2))
		}
	}
	return text
}

func sortLines(text string) string { return strings.Join(slices.Sorted(strings.Lines(text)), "") }

// distortion is a damaged form of a plain input. If its import stops, the error must contain errorText.
type distortion struct {
	plain, distorted tables
	errorText        string
}

func listHeaderDistortions() map[string]distortion {
	const dated, three = "follower,followee,since\nalice,bob,2020\n", "account,id\nalice,1\nbob,2\n"
	follows := func(distorted string) distortion {
		return distortion{plain: tables{follows: formatFollows("%s,%s", "az")}, distorted: tables{follows: distorted}}
	}
	accounts := func(distorted string) distortion {
		return distortion{plain: tables{accounts: three + "carol,3\n"}, distorted: tables{accounts: distorted}}
	}
	datedFollows := func(secondPart string) distortion {
		return distortion{plain: tables{follows: dated + "bob,alice,2021\n", accounts: three}, distorted: tables{follows: dated + secondPart, accounts: three}}
	}
	return map[string]distortion{
		"header/quoted follows":            follows(formatFollows("%s,%s", "a") + formatFollows(`"%s","%s"`, "z")),
		"header/swapped follows":           follows(formatFollows("%s,%s", "a") + formatFollows("%[2]s,%[1]s", "z")),
		"header/sorted follows":            follows(sortLines(formatFollows("%s,%s", "az"))),
		"header/sorted swapped follows":    follows(sortLines(formatFollows("%[2]s,%[1]s", "az"))),
		"header/quoted accounts":           accounts(three + "\"account\",\"id\"\n\"carol\",\"3\"\n"),
		"header/swapped accounts":          accounts(three + "id,account\n3,carol\n"),
		"header/third column first":        datedFollows("since,follower,followee\n2021,bob,alice\n"),
		"header/ignored column as id":      accounts("account,id,name\nalice,1,A\nbob,2,B\naccount,name,id\ncarol,C,3\n"),
		"header/ignored column as handle":  accounts("id,account,name\n1,alice,A\n2,bob,B\nid,name,account\n3,C,carol\n"),
		"header/other names, one less":     accounts("account,id,name\nalice,1,A\nbob,2,B\nid,account\n3,carol\n"),
		"header/other names, swapped":      accounts(three + "id,handle\n3,carol\n"),
		"header/other names, same order":   accounts(three + "handle,id\ncarol,3\n"),
		"header/other names, third column": datedFollows("date,follower,followee\n2021,bob,alice\n"),
		"header/listed column name": {
			plain:     tables{follows: "source,target\nalice,bob\nbob,carol\n", accounts: three + "carol,3\nsource,4\n"},
			distorted: tables{follows: "source,target\nalice,bob\ntarget,source\ncarol,bob\n", accounts: three + "carol,3\nsource,4\n"},
		},
	}
}

func listLayoutDistortions() map[string]distortion {
	cases := map[string]distortion{}
	for name, follows := range map[string]string{
		"sqlcmd": "follower,followee\n--------,--------\nalice,bob\n", "sqlite3": "follower  followee\n--------  --------\nalice     bob     \n",
		"Markdown": "| follower | followee |\n|:---|---:|\n| alice | bob |\n", "unknown header": "fan,star\n---,----\nalice,bob\n",
		"blank line": "follower,followee\n\n--------,--------\nalice,bob\n", "box drawing": "follower,followee\n\u2500\u2500,\u2500\u2500\nalice,bob\n",
		"repeated header": "follower,followee\nalice,bob\nfollower,followee\n--------,--------\nalice,bob\n",
	} {
		cases["ruler/"+name] = distortion{plain: tables{accounts: "account\nalice\n"}, distorted: tables{follows: follows, accounts: "account\nalice\n"}}
	}
	for name, accounts := range map[string]string{
		"ruler/accounts": "account\n-------\nalice\nbob\ncarol\n", "unnamed column/pandas": ",account\n0,alice\n1,bob\n2,carol\n",
		"unnamed column/spreadsheet": "account;;\r\nalice;;\r\nbob;;\r\ncarol;;\r\n",
	} {
		cases[name] = distortion{plain: tables{accounts: "account\nalice\nbob\ncarol\n"}, distorted: tables{accounts: accounts}}
	}
	formatTables := func(followsRow, accountsRow string) tables {
		return tables{
			follows:  fmt.Sprintf(strings.Repeat(followsRow+"\r\n", 4), "follower", "followee", "alice", "bob", "bob", "carol", "carol", "alice"),
			accounts: fmt.Sprintf(strings.Repeat(accountsRow+"\r\n", 4), "account", "id", "alice", "1", "bob", "2", "carol", "3"),
		}
	}
	for _, rows := range [][2]string{{"%s,%s;;", "%s,%s"}, {"%s;%s,,", "%s,%s"}, {"%s,%s", "%s,%s;;"}, {"'%s','%s'", "'%s','%s'"}} {
		cases[fmt.Sprint("delimiters/", rows)] = distortion{plain: formatTables("%s,%s", "%s,%s"), distorted: formatTables(rows[0], rows[1])}
	}
	for saved, digits := range map[string]string{
		"1e+05": "100000", "1,23457E+17": "123456789012345678", "1.23457E+17": "123456789012345678", "1E+17": "100000012345678901", "100000,0": "100000",
		"1.0E7": "10000000", "1.2345678901234568E17": "123456789012345678", "1.234567e6": "1234567",
	} {
		const accounts = "account;id\n\"alice\";99999\n\"bob\";"
		cases["number/"+saved] = distortion{plain: tables{accounts: accounts + digits + "\n"}, distorted: tables{accounts: accounts + saved + "\n"}}
	}
	return cases
}

// listEnrolmentDistortions takes the records of alice, bob and carol, and a second one of bob.
func listEnrolmentDistortions(records []any) map[string]distortion {
	const follows, plain = "follower,followee\nalice,bob\nbob,carol\n", "account,enrolment\nalice,%[1]s\nbob,%[2]s\ncarol,%[3]s\n"
	enrolments := func(format, errorText string) distortion {
		return distortion{tables{follows: follows, enrolments: fmt.Sprintf(plain, records...)}, tables{follows: follows, enrolments: fmt.Sprintf(format, records...)}, errorText}
	}
	return map[string]distortion{
		"enrolments/second header": enrolments("account,enrolment\nalice,%[1]s\nenrolment,account\n%[2]s,bob\n%[3]s,carol\n", ""),
		"enrolments/comment sign":  enrolments("display_name,account,enrolment\r\nA,alice,%[1]s\r\n#1 fan,bob,%[2]s\r\nC,carol,%[3]s\r\n", "line 3"),
		"enrolments/two comment signs": enrolments("display_name,account,enrolment,biography\r\nA,alice,%[1]s,\"hello\n#cats\"\r\n"+
			"#1 fan,bob,%[2]s,\"hello\n#cats\"\r\nC,carol,%[3]s,\"hello\n#cats\"\r\n", "line 4"),
		"enrolments/stray quotation marks": enrolments("account\tenrolment\tbiography\nalice\t%[1]s\t\"To be or not to\nbob\t%[2]s\thello\ncarol\t%[3]s\tvinyl, 7\"\n", "line 2"),
		"enrolments/end of daylight saving": enrolments("account,enrolment,submitted\nalice,%[1]s,2027-10-01 12:00:00\ncarol,%[3]s,2027-10-01 12:00:00\n"+
			"bob,%[4]s,2027-10-31 02:40:00\nbob,%[2]s,2027-10-31 02:10:00\n", ""),
	}
}

func TestDistortedExportGivesThePlainSnapshotOrAnError(t *testing.T) {
	records := createRecords(t, "alice", "bob", "carol", "bob")
	for _, cases := range []map[string]distortion{listHeaderDistortions(), listLayoutDistortions(), listEnrolmentDistortions(records)} {
		for name, current := range cases {
			t.Run(name, func(t *testing.T) {
				expected, err := importTables(t, current.plain, "")
				if err != nil {
					t.Fatalf("the plain input is refused: %v", err)
				}
				if actual, err := importTables(t, current.distorted, ""); err == nil && !bytes.Equal(actual, expected) || err != nil && !strings.Contains(err.Error(), current.errorText) {
					t.Errorf("the import ended with %v, expected the plain snapshot or an error with %q", err, current.errorText)
				}
			})
		}
	}
}

func TestUsersValuesThatLookLikeAHeaderStopNoImport(t *testing.T) {
	t.Chdir(t.TempDir())
	format := func(handle, followee, followsColumn, state, accountsColumn, value string) tables {
		return tables{
			follows:  fmt.Sprintf("follower,followee%s\n\"alice\",\"bob\"%s\n\"bob\",%[3]q%[2]s\n%[3]q,%[4]q%[2]s\n", followsColumn, state, handle, followee),
			accounts: fmt.Sprintf("account,id%s\n\"alice\",\"1\"%s\n\"bob\",\"2\"%[2]s\n%[3]q,\"3\"%[2]s\n", accountsColumn, value, handle),
		}
	}
	for name, values := range map[string][6]string{
		"state":             {"src", "alice", ",state", `,"following"`, ",country", `,"NL"`},
		"country":           {"user_name", "alice", ",since", `,"2020"`, ",country", `,"ID"`},
		"display name":      {"_i_d_", "alice", ",since", `,"2020"`, ",display_name", `,"Handle"`},
		"unlisted followee": {"src", "deleted", ",state", `,"following"`, "", ""},
		"no accounts file":  {"src", "deleted", ",state", `,"following"`, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			plain, extended := format(values[0], values[1], "", "", "", ""), format(values[0], values[1], values[2], values[3], values[4], values[5])
			if name == "no accounts file" {
				plain.accounts, extended.accounts = "", ""
			}
			expected, plainError := importTables(t, plain, "")
			if actual, err := importTables(t, extended, ""); plainError != nil || !bytes.Equal(actual, expected) {
				t.Errorf("without and with the ignored columns the errors are %v and %v, expected one snapshot", plainError, err)
			}
		})
	}
}

func TestQuotedAndPublishedNamesAreNoLayout(t *testing.T) {
	t.Chdir(t.TempDir())
	const follows = "\n\"alice\",\"Source\"\n\"Source\",\"Target\"\n\"Target\",\"alice\"\n"
	if _, err := importTables(t, tables{follows: "follower,followee" + follows}, ""); err != nil && !strings.Contains(err.Error(), "accounts file") {
		t.Errorf("a follow between column names ended with %v, expected the accounts file as the remedy", err)
	}
	for _, input := range []tables{
		{follows: "source,target" + follows, accounts: "account\n\"alice\"\n\"Source\"\n\"Target\"\n"},
		{follows: "follower,followee\n\"---\",\"--\"\nalice,bob\n"},
		{follows: "follower,followee\nalice,1e+05\n"}, // an unlisted account's id is its handle
	} {
		if _, err := importTables(t, input, ""); err != nil {
			t.Errorf("%q is refused: %v", input, err)
		}
	}
	if _, err := importTables(t, tables{accounts: "account,id\nalice,alice\nbob,1e+05\n"}, "--previous graph.snapshot"); err != nil {
		t.Errorf("the id of a published account is refused: %v", err)
	}
}

// A publisher checks each submission by importing the submitter's rows alone.
func TestCheckOfOneSubmitterRefusesWhatWouldHarmTheFullImport(t *testing.T) {
	records := createRecords(t, "carol", "carol")
	for name, current := range map[string]struct{ handle, rows string }{
		"tied times":    {"carol", "\"carol\",%[1]s,2027-01-04T09:30:00Z\n\"carol\",%[2]s,2027-01-04T09:30:00Z\n"},
		"padded handle": {"carol\u00a0", "\"carol\u00a0\",%[1]s,2\n"},
	} {
		t.Run(name, func(t *testing.T) {
			input := tables{"follower,followee\n", "account\n\"" + current.handle + "\"\n", "account,enrolment,submitted\n\"carol\"," + records[0].(string) + ",1\n"}
			if _, err := importTables(t, tables{input.follows, "account\ncarol\n", input.enrolments}, ""); err != nil {
				t.Fatalf("a valid submission is refused: %v", err)
			}
			input.enrolments = fmt.Sprintf("account,enrolment,submitted\n"+current.rows, records...)
			if _, err := importTables(t, input, "--strict"); err == nil {
				t.Error("the submission passes the check")
			}
		})
	}
}

func TestRefusedExportLeavesTheSnapshotOfTheNextImport(t *testing.T) {
	const flags = "--previous graph.snapshot"
	createRecords(t)
	complete := tables{follows: formatFollows("%s,%s", "abcd")}
	importAndSign := func(input tables, flags string) error {
		_, err := importTables(t, input, flags)
		if err == nil {
			_, err = runPublisherCommand(t, "epoch sign --snapshot graph.snapshot --out epoch.json")
		}
		return err
	}
	readAddresses := func() []byte {
		mustRunCommand(t, "embed graph.snapshot --csv addresses.csv")
		addresses, err := os.ReadFile("addresses.csv")
		if err != nil {
			t.Fatal(err)
		}
		return addresses
	}
	if err := importAndSign(complete, ""); err != nil {
		t.Fatal(err)
	}
	expected := readAddresses()
	if err := importAndSign(tables{follows: formatFollows("%s,%s", "ab")}, flags); err == nil || !strings.Contains(err.Error(), "--allow-shrink") {
		t.Fatalf("the truncated export ended with %v, expected a refusal that names --allow-shrink", err)
	}
	if err := importAndSign(complete, flags); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(readAddresses(), expected) {
		t.Error("the addresses have changed, although the graph has not")
	}
}
