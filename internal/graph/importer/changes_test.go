package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const changeHeader = "change,account,value\n"

// publication is a snapshot file that a test changes.
type publication struct {
	t            *testing.T
	path         string
	skippedLines []int // by the latest call
}

func newPublication(t *testing.T, files input) *publication {
	p := &publication{t: t, path: filepath.Join(t.TempDir(), "graph.snapshot")}
	options := files.writeFiles(t)
	options.OutputPath = p.path
	mustImport(t, options)
	return p
}

func (p *publication) completeOptions(options Options) Options {
	options.PreviousPath, options.OutputPath, options.AllowShrink, p.skippedLines = p.path, p.path, true, nil
	options.ReportSkip = func(row SkippedRow) { p.skippedLines = append(p.skippedLines, row.Line) }
	return options
}

func (p *publication) importFiles(files input) *graph.Snapshot {
	return mustImport(p.t, p.completeOptions(files.writeFiles(p.t)))
}

func (p *publication) tryChanges(changes string, requests ...string) (*graph.Snapshot, error) {
	var paths []string
	for _, content := range append([]string{changeHeader + changes}, requests...) {
		paths = append(paths, filepath.Join(p.t.TempDir(), "changes.csv"))
		if err := os.WriteFile(paths[len(paths)-1], []byte(content), 0o600); err != nil {
			p.t.Fatal(err)
		}
	}
	return Apply(p.t.Context(), p.completeOptions(Options{}), ChangeFiles{paths[0], paths[1:], 2})
}

func (p *publication) applyChanges(changes string, requests ...string) *graph.Snapshot {
	p.t.Helper()
	snapshot, err := p.tryChanges(changes, requests...)
	if err != nil {
		p.t.Fatal(err)
	}
	return snapshot
}

func (p *publication) checkSkipped(expectedLines ...int) {
	p.t.Helper()
	if !slices.Equal(p.skippedLines, expectedLines) {
		p.t.Errorf("skipped lines are %v, expected %v", p.skippedLines, expectedLines)
	}
}

func signRecord(externalID string, key byte) string {
	return enrolment.Sign(identity.DeriveAccountID(externalID), deriveKey(key), time.Unix(0, 0)).String()
}

func derivePooledID(key byte) identity.AccountID {
	return identity.DerivePooledID(deriveKey(key).Public())
}

func formatReservation(key byte) string {
	id := derivePooledID(key)
	return "reserve," + id.FormatProvisionalHandle() + "," + enrolment.Sign(id, deriveKey(key), time.Unix(0, 0)).String() + "\n"
}

func formatClaim(id identity.AccountID, key byte, handle string) string {
	return "claim," + handle + "," + enrolment.SignClaim(id, deriveKey(key), handle).String() + "\n"
}

func TestChangesGiveTheSnapshotOfTheChangedExport(t *testing.T) {
	before := input{follows: "follower,followee\na,b\nb,c\nc,a\nb,a\n"}
	changed := newPublication(t, before)
	applied := changed.applyChanges("rename,a,z\nadd,a,7\nremove,c\nFollow,a,z\nunfollow,b,z\nfollow,a,c\nstake,b,5\n" +
		"enrol,b,damaged\nenrol,b,\nenrol,b," + signRecord("7", 1) + "\nenrol,a," + signRecord("7", 1) + "\nadd,a,7\n")
	changed.checkSkipped(7, 9, 10, 11)
	imported := newPublication(t, before).importFiles(input{
		"follower,followee\nz,b\na,z\n", "account,id,stake\nz,a,1\na,7,1\nb,b,5\n", "account,enrolment\na," + signRecord("7", 1),
	})
	if applied.Hash() != imported.Hash() || applied.RevisionCount() != 1 {
		t.Errorf("revision %d has the follows %q and hash %s, expected %s", applied.RevisionCount(), formatFollows(applied), applied.Hash(), imported.Hash())
	}
}

func TestAmbiguousChangeLeavesTheSnapshotUnchanged(t *testing.T) {
	changed := newPublication(t, input{follows: "follower,followee\na,b\n"})
	expectedHash := changed.applyChanges("").Hash()
	for row, expected := range map[string]string{
		"rename,a,b": "another account has the handle", "rename,x,y": "no account is called", "add,b,7": "another account has the handle",
		"add,x,a": "has the same id", "add,x,1.2E+17": "floating-point", "add,NULL": "missing value", "stake,a,1.000": "not an integer",
		"follow,a": "has no value", "remove,a,b": "expected none", "block,a,b": "expected one of", "enrol,a ,x": "remove the padding",
	} {
		if _, err := changed.tryChanges("add,c\n" + row + "\n"); err == nil || !strings.Contains(err.Error(), "line 3: ") || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q in line 3", row, err, expected)
		}
	}
	if hash := changed.applyChanges("").Hash(); hash != expectedHash {
		t.Errorf("hash is %s, expected %s", hash, expectedHash)
	}
}

func TestRequestsChangeOnlyTheirOwnPooledAccounts(t *testing.T) {
	changed := newPublication(t, input{follows: "follower,followee\na,b\n", enrolments: "account,enrolment\na," + signRecord("a", 9)})
	first, second := derivePooledID(1), derivePooledID(2)
	snapshot := changed.applyChanges("", "", changeHeader+"remove,a\n", changeHeader+"\n\"", changeHeader+
		"reserve,c,"+signRecord("c", 1)+"\n"+formatReservation(1)+formatReservation(1)+formatReservation(2)+formatReservation(3)+
		formatClaim(identity.DeriveAccountID("a"), 9, "x")+formatClaim(first, 2, "x")+formatClaim(first, 1, "b")+formatClaim(first, 1, "=1")+
		formatClaim(first, 1, "dana")+formatClaim(first, 1, "dana")+formatClaim(first, 1, "x")+formatClaim(second, 2, "dana"))
	changed.checkSkipped(1, 2, 3, 2, 6, 7, 8, 9, 10, 13, 14)
	expected := graph.Account{ID: first, Handle: "dana", PublicKey: deriveKey(1).Public()}
	if findAccount(t, snapshot, "dana") != expected || findAccount(t, snapshot, second.FormatProvisionalHandle()).ID != second || snapshot.CountLiveAccounts() != 4 {
		t.Errorf("the snapshot has %d accounts, and dana is %v", snapshot.CountLiveAccounts(), findAccount(t, snapshot, "dana"))
	}
	if changed.applyChanges("remove,dana\n", changeHeader+formatReservation(1)).CountLiveAccounts() != 3 {
		t.Error("a request has brought back a removed account")
	}
}

func TestPooledAccountOutlastsExportsAndYieldsItsHandle(t *testing.T) {
	export, id := input{follows: "follower,followee\na,b\n", accounts: "account\na\nb\n"}, derivePooledID(1)
	changed := newPublication(t, input{follows: "follower,followee\na,b\n"})
	checkHandle := func(snapshot *graph.Snapshot, handle string) {
		t.Helper()
		if account := findAccount(t, snapshot, handle); account.ID != id || account.PublicKey != deriveKey(1).Public() {
			t.Errorf("%q is %v, expected the pooled account with its key", handle, account)
		}
	}
	claim := changeHeader + formatReservation(1) + formatClaim(id, 1, "dana")
	changed.applyChanges("", claim)
	checkHandle(changed.importFiles(export), "dana")
	checkHandle(changed.importFiles(input{follows: "a,b\n", accounts: "account,id\ndora," + id.String()}), "dora")
	checkHandle(changed.importFiles(input{follows: "a,b\n", accounts: "account\ndora\n"}), id.FormatProvisionalHandle())
	checkHandle(changed.applyChanges("", claim), "dana")
	for _, accounts := range []string{"", "account\na\nb\n"} {
		displaced := changed.importFiles(input{follows: "follower,followee\na,dana\n" + id.FormatProvisionalHandle() + ",b\n", accounts: accounts})
		if checkHandle(displaced, id.FormatProvisionalHandle()); findAccount(t, displaced, "dana").ID != identity.DeriveAccountID("dana") || displaced.FollowCount() != 2 {
			t.Errorf("dana is %v with the follows %q, expected the export's own account", findAccount(t, displaced, "dana"), formatFollows(displaced))
		}
		checkHandle(changed.applyChanges("remove,dana\n", claim), "dana")
	}
	checkHandle(changed.applyChanges("rename,a,dana\n", claim), id.FormatProvisionalHandle())
}

func TestSkippedEnrolmentBringsBackNoReplacedKey(t *testing.T) {
	const header, unenrolled = "account,enrolment,submitted\n", 0
	first, second := formatRow("1", 1), formatRow("2", 2)
	impostor := "c," + signRecord("a", 7) + ",9\n"
	for name, test := range map[string]struct {
		published, rows string
		expectedKey     byte
	}{
		"damaged last record":       {second, first + second[:99] + ",2\n", 2},
		"empty last record":         {second, first + "a,,2\n", 2},
		"former handle":             {second, first + "old" + second[1:], 2},
		"handle of another account": {second, first + "c" + second[1:], 2},
		"tie":                       {second, formatRow("3", 1) + formatRow("3", 3), 2},
		"damaged earlier record":    {second, second[:99] + ",2\n" + formatRow("3", 3), 3},
		"impostor, first key":       {"", first + impostor, 1},
		"impostor, later key":       {first, first + second + impostor, 2},
		"impostor, only last row":   {first, formatRow("2", 2, 1) + impostor, 2},
		"only an impostor":          {"", impostor, unenrolled},
	} {
		changed := newPublication(t, input{follows: "a,b\nb,c\n", enrolments: header + test.published})
		snapshot := changed.importFiles(input{follows: "a,b\nb,c\n", enrolments: header + test.rows + "b," + signRecord("b", 8) + ",1\n"})
		var expected identity.PublicKey
		if test.expectedKey != unenrolled {
			expected = deriveKey(test.expectedKey).Public()
		}
		if findAccount(t, snapshot, "a").PublicKey != expected || findAccount(t, snapshot, "b").PublicKey != deriveKey(8).Public() || len(changed.skippedLines) != 1 {
			t.Errorf("%s: a lacks key %d, or b its key; skipped lines are %v", name, test.expectedKey, changed.skippedLines)
		}
	}
	unknown := mustImport(t, input{follows: "a,b\n", enrolments: header + first + "a,damaged,2\n"}.writeFiles(t))
	if !findAccount(t, unknown, "a").PublicKey.IsZero() {
		t.Error("without the previous snapshot, an account got a key that a damaged record may have replaced")
	}
}

func TestReusedHandleOfADeletedAccountStopsNoImport(t *testing.T) {
	rows := "account,enrolment\na," + signRecord("a", 1) + "\nb," + signRecord("b", 2) + "\n"
	snapshot := mustImport(t, input{accounts: "account,id\na,4711\nb,b\n", enrolments: rows}.writeFiles(t))
	if !findAccount(t, snapshot, "a").PublicKey.IsZero() || findAccount(t, snapshot, "b").PublicKey != deriveKey(2).Public() {
		t.Error("the new holder of the handle has a key, or the other account has none")
	}
}

func TestChangeFileWithAnUnknownThirdColumnChangesNothing(t *testing.T) {
	changed := newPublication(t, input{follows: "follower,followee\na,b\n"})
	for content, isValid := range map[string]bool{"action,account,target\nremove,a,b\n": false, "change,account,id\nadd,c,7\n": false, "change,account\nadd,c\n": true} {
		path := input{follows: content}.writeFiles(t).FollowsPath
		if _, err := Apply(t.Context(), changed.completeOptions(Options{}), ChangeFiles{ChangesPath: path}); (err == nil) != isValid || err != nil && !strings.Contains(err.Error(), `none called "value"`) {
			t.Errorf("%q: got error %v, expected it to be valid: %t", content, err, isValid)
		}
	}
}

func TestRequestsFileThatIsCutAnywhereIsSkipped(t *testing.T) {
	changed, compressed := newPublication(t, input{follows: "follower,followee\na,b\n"}), compressText(changeHeader+formatReservation(1))
	for size := range len(compressed) {
		if _, err := changed.tryChanges("", compressed[:size]); err != nil || len(changed.skippedLines) == 0 {
			t.Errorf("%d bytes: got error %v and the skipped lines %v, expected a skipped line", size, err, changed.skippedLines)
		}
	}
}

func TestImportWithoutThePreviousSnapshotRemovesNoSignUpUnasked(t *testing.T) {
	export := input{follows: "follower,followee\n"}
	for index := range 20 {
		export.follows += fmt.Sprintf("a,fan%d\n", index)
	}
	changed := newPublication(t, export)
	published := changed.applyChanges("", changeHeader+formatReservation(1)).Summarize()
	published.EnrolledCount = 0 // as in a network with many other keys
	options := export.writeFiles(t)
	if err := mustImport(t, options).Summarize().CheckShrink(published, "epoch 1"); err == nil || !strings.Contains(err.Error(), "sign-ups") {
		t.Errorf("a signer gets the error %v, expected one about sign-ups", err)
	}
	if err := newPublication(t, export).applyChanges("add,b\n").Summarize().CheckShrink(published, "epoch 1"); err == nil || !strings.Contains(err.Error(), "sign-ups") {
		t.Errorf("a signer of its revision gets the error %v, expected one about sign-ups", err)
	}
	removed := newPublication(t, export)
	removed.applyChanges("", changeHeader+formatReservation(1))
	if err := removed.applyChanges("remove,"+derivePooledID(1).FormatProvisionalHandle()+"\n").Summarize().CheckShrink(published, "epoch 1"); err != nil {
		t.Errorf("a signer of the publisher's own removal gets the error %v, expected none", err)
	}
	options.OutputPath = changed.path
	if _, err := Import(t.Context(), options); err == nil || !strings.Contains(err.Error(), "--previous") || changed.applyChanges("").Summarize().PooledCount != 1 {
		t.Errorf("got error %v, expected one about --previous, and an unchanged file", err)
	}
	options.AllowShrink = true
	mustImport(t, options)
}
