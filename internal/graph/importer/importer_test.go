package importer

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// input holds the content of the input files. An empty optional file is omitted.
type input struct{ follows, accounts, enrolments string }

func (i input) writeFiles(t *testing.T) Options {
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		if content == "" && name != "follows.csv" {
			return ""
		}
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(directory, name)
	}
	return Options{FollowsPath: writeFile("follows.csv", i.follows), AccountsPath: writeFile("accounts.csv", i.accounts), EnrolmentsPath: writeFile("enrolments.csv", i.enrolments)}
}

// writeStrict is writeFiles for an import that skips no row.
func (i input) writeStrict(t *testing.T) Options {
	options := i.writeFiles(t)
	options.Strict = true
	return options
}

func mustImport(t *testing.T, options Options) *graph.Snapshot {
	t.Helper()
	snapshot, err := Import(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func formatFollows(snapshot *graph.Snapshot) string {
	var follows []string
	for follower := range graph.Index(snapshot.AccountCount()) {
		for _, followee := range snapshot.Follows(follower) {
			follows = append(follows, snapshot.Handle(follower)+">"+snapshot.Handle(followee))
		}
	}
	slices.Sort(follows)
	return strings.Join(follows, " ")
}

func findAccount(t *testing.T, snapshot *graph.Snapshot, handle string) graph.Account {
	t.Helper()
	index, found := snapshot.FindHandle(handle)
	if !found {
		t.Fatalf("account %q is missing", handle)
	}
	return snapshot.Account(index)
}

func compressText(text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, _ = writer.Write([]byte(text))
	_ = writer.Close()
	return buffer.String()
}

func TestFollowFormats(t *testing.T) {
	const plain, named, numbered = "follower,followee\na,b\nb,c\n", "a>b b>c", "1>2 2>3"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for name, test := range map[string]struct{ text, expected string }{
		"plain":                 {plain, named},
		"gzip":                  {compressText(plain), named},
		"UTF-16":                {utf16, named},
		"byte-order mark, CRLF": {"\ufefffollower,followee\r\na,b\r\nb,c", named},
		"CR":                    {"follower,followee\ra,b\rb,c\r", named},
		"header case, padding":  {" Follower ; FOLLOWEE \n a ; b \nb;c\n", named},
		"swapped and extra":     {"since|followee|follower\n2020|b|a\n|c|b\n", named},
		"title and blank rows":  {"Follows from May to June,\n,\n\nfollower,followee,\na,b,\n,,\nb,c,\n", named},
		"quoted":                {"\"follower\",\"followee\",note\n\"a\", \"b\",\"two\n# lines, \"\"quoted\"\"\"\nb,c\n", named},
		"concatenated":          {"follower,followee\na,b\n\ufefffollower,followee\nb,c\n", named},
		"repeats, self-follows": {plain + "a,b\nc,c\n# comment\n#x,y\n", named},
		"no header":             {"a,b\nb,c\n", named},
		"SNAP":                  {"# Directed graph\n# FromNodeId\tToNodeId\n1\t2\n2   3\n", numbered},
		"reversed SNAP":         {"# ToNodeId FromNodeId\n2 1\n3 2\n", numbered},
		"KONECT":                {"% asym\n1 2 1 1600000000\n2 3 1 1600000001\n", numbered},
		"title without header":  {"Graph export\n1\t2\n2\t3\n", numbered},
		"handles with spaces":   {"follower\tfollowee\nAda L.\tSmith, J\n", "Ada L.>Smith, J"},
		"quoted number sign":    {"follower,followee\n\"#go\",a\na,#go\n", "#go>a a>#go"},
		"decomposed accent":     {"follower,followee\nzoe\u0308,a\na,zo\u00eb\n", "a>zo\u00eb zo\u00eb>a"},
		"Mastodon table":        {"id,created_at,updated_at,account_id,target_account_id\n7,2020-01-01,2020-01-01,1,2\n8,2020-01-01,2020-01-01,2,3\n", numbered},
		"no header, unrelated":  {"a,b\nc,d\n", "a>b c>d"},
		"header only":           {"follower,followee\n", ""},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{FollowsPath: StandardInputPath, StandardInput: strings.NewReader(test.text)}
			if actual := formatFollows(mustImport(t, options)); actual != test.expected {
				t.Fatalf("follows are %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	const header = "follower,followee\n"
	compressed := compressText(header + strings.Repeat("a,b\n", 100))
	record := enrolment.Sign(identity.DeriveAccountID("a"), identity.NewPrivateKey(identity.Seed{1}), time.Unix(0, 0)).String()
	for expected, files := range map[string]input{
		`follows.csv: line 4: row "c" has no followee`:              {follows: header + "a,b\n\nc\n"},
		`follows.csv: line 2: row "a,b,c" does not have 2 fields`:   {follows: header + "a,b,c\n"},
		`follows.csv: line 2: row "1 2 3" does not have 2 fields`:   {follows: "0 1\n1 2 3\n"},
		"follows.csv: line 2: a quotation mark is not closed":       {follows: header + "\"a,b\nb,c\n"},
		`follows.csv: line 2: follower "zo\xeb" is not valid UTF-8`: {follows: header + "zo\xeb,b\n"},
		"follows.csv: line 2: line is longer":                       {follows: header + strings.Repeat("a", maxLineSize+1)},
		"follows.csv: line 2: ambiguous comment":                    {follows: header + "#go,a\na,#go\n"},
		`follows.csv: line 1: "a,b" looks like data`:                {follows: "a,b\n" + header},
		`follows.csv: line 1: found "x,y", expected a header`:       {follows: "x,y\n" + strings.Repeat("1,2\n", 9)},
		`line 1: found "Account address,Show boosts,Languages"`:     {follows: "Account address,Show boosts,Languages\na@x,true,\n"},
		`line 2: "true" looks like a missing value, a flag`:         {follows: "Account address,Show boosts\na@x,true\n"},
		`line 1: "user" and "friend" occur in no other row`:         {follows: "user,friend\na,b\nb,c\n"},
		`line 1: found "7,1,2", expected a header`:                  {follows: "7,1,2\n8,2,3\n"},
		`line 3: "\\N" looks like a missing value`:                  {follows: header + "a,b\nb,\\N\n"},
		`line 2: "NULL" looks like a missing value`:                 {follows: header + "NULL,b\n"},
		`line 3: "Total" looks like a missing value`:                {follows: header + "a,b\nTotal,1\n"},
		"line 1: MatrixMarket files are not supported":              {follows: "%%MatrixMarket matrix coordinate pattern general\n3 3 2\n1 2\n2 3\n"},
		`accounts.csv: line 4: "Total" looks like`:                  {accounts: "account,stake\na,2\nb,3\nTotal,5\n"},
		`accounts.csv: line 3: "(1 row)" looks like`:                {accounts: "account\na\n(1 row)\n"},
		`accounts.csv: line 2: id "NULL" looks like`:                {accounts: "account,id\na,NULL\n"},
		`enrolments.csv: line 2: no account is called "old", but`:   {follows: "a,b", enrolments: "account,enrolment\nold," + record},
		`enrolments.csv: line 2: submitted "1/2/27" is neither`:     {follows: "a,b", enrolments: "account,submitted,enrolment\na,1/2/27," + record},
		"gzip data is truncated":                                    {follows: compressed[:len(compressed)-9]},
		`accounts.csv: line 1: found "a,5", expected a header`:      {accounts: "a,5\n"},
		`accounts.csv: line 1: columns "account" and "handle" both`: {accounts: "account,handle\n"},
		`accounts.csv: line 2: stake "1.000"`:                       {accounts: "account,stake\na,1.000\n"},
		`accounts.csv: line 2: stake "-1"`:                          {accounts: "account,stake\na,-1\n"},
		`accounts.csv: line 2: stake "18446744073709551616"`:        {accounts: "account,stake\na,18446744073709551616\n"},
		"accounts.csv: line 2: public key has 2 characters":         {accounts: "account,public_key\na,ff\n"},
		`accounts.csv: line 2: id "1.2E+17" was saved as`:           {accounts: "account,id\na,1.2E+17\n"},
		`accounts.csv: line 3: account "a" has other values`:        {accounts: "account,stake\na,1\na,2\n"},
		`accounts.csv: line 3: account "b" has the same id`:         {accounts: "account,id\na,7\nb,7\n"},
		"enrolments.csv: line 2: enrolment record was created for":  {follows: "a,b", enrolments: "account,enrolment\nb," + record},
		"enrolments.csv: line 2: enrolment record is truncated":     {follows: "a,b", enrolments: "account,enrolment\na," + record[:99]},
	} {
		options := files.writeStrict(t)
		options.OutputPath = options.FollowsPath + ".snapshot"
		if _, err := Import(t.Context(), options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
		if _, err := os.Stat(options.OutputPath); err == nil {
			t.Errorf("%s: an output file was written", expected)
		}
	}
}

func TestAccountAttributes(t *testing.T) {
	key := identity.PublicKey{0xab}
	options := input{
		follows:  "follower,followee\na,unlisted\n",
		accounts: fmt.Sprintf("Account;Stake;Public Key;ID\na;1.234.567;%s;17\nzo\u00eb;5.0\nzo\u00eb;5\n", key),
	}.writeFiles(t)
	options.Undirected = true
	snapshot := mustImport(t, options)
	for handle, expected := range map[string]graph.Account{
		"a":         {ID: identity.DeriveAccountID("17"), Handle: "a", PublicKey: key, Stake: 1234567},
		"zoe\u0308": {ID: identity.DeriveAccountID("zo\u00eb"), Handle: "zo\u00eb", Stake: 5},
		"unlisted":  {ID: identity.DeriveAccountID("unlisted"), Handle: "unlisted"},
	} {
		if actual := findAccount(t, snapshot, handle); actual != expected {
			t.Errorf("account is %v, expected %v", actual, expected)
		}
	}
	if actual := formatFollows(snapshot); actual != "a>unlisted unlisted>a" {
		t.Errorf("undirected follows are %q", actual)
	}
}

func TestFlagsSelectColumns(t *testing.T) {
	for _, test := range []struct{ text, follower, followee, expected string }{
		{"id,Star,Fan\n1,b,a\n", "fan", "star", "a>b"},
		{"x,b,a\n", "3", "2", "a>b"},
		{"a,b\nc,d\nd,c\n", "1", "2", "a>b c>d d>c"},
		{"follower,followee\na,b\n", "1", "2", "is a header"},
		{"follower,followee\na,b\n", "fan", "star", `expected a header row such as "fan,star"`},
		{"a,b\n", "1", "3", "has no followee"},
		{"a,b\n", "1", "", "must both be given"},
		{"a,b\n", "1", "b", "not two names or two numbers"},
	} {
		options := input{follows: test.text}.writeFiles(t)
		options.FollowerColumn, options.FolloweeColumn = test.follower, test.followee
		snapshot, err := Import(t.Context(), options)
		if err == nil && formatFollows(snapshot) != test.expected || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: got error %v", test, err)
		}
	}
}

func TestListedAccountMayLookLikeAPlaceholder(t *testing.T) {
	files := input{follows: "follower,followee\nnull,Total\n", accounts: "account,public_key\nnull,\\N\nTotal,NULL\n"}
	if actual := formatFollows(mustImport(t, files.writeFiles(t))); actual != "null>Total" {
		t.Errorf("follows are %q", actual)
	}
}

func TestOutputNeverOverwritesInput(t *testing.T) {
	options := input{follows: "a,b\n"}.writeFiles(t)
	options.OutputPath = options.FollowsPath
	if _, err := Import(t.Context(), options); err == nil {
		t.Fatal("the input file was overwritten")
	}
}

func FuzzImport(f *testing.F) {
	f.Add("title\nfollower,followee\n\"a\",b\n#c\n")
	f.Add("# FromNodeId\tToNodeId\r\n1\t2\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		snapshot, err := Import(t.Context(), Options{FollowsPath: StandardInputPath, StandardInput: strings.NewReader(text)})
		if err == nil && snapshot.Validate() != nil {
			t.Fatal("the imported snapshot is invalid")
		}
	})
}

func TestLargeImportNeedsNoLog(t *testing.T) {
	var follows strings.Builder
	for index := range largeAccountCount {
		fmt.Fprintf(&follows, "%d %d\n", index, index+1)
	}
	if count := mustImport(t, input{follows: follows.String()}.writeFiles(t)).AccountCount(); count != largeAccountCount+1 {
		t.Errorf("AccountCount() = %d, expected %d", count, largeAccountCount+1)
	}
}
