package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
)

// DefaultMaxReservations is the usual ChangeFiles.MaxReservations.
const DefaultMaxReservations = 1000

// The columns of changeSchema.
const (
	subjectColumn = iota
	kindColumn
	valueColumn
)

var changeSchema = schema{
	columns: []column{
		subjectColumn: accountColumn,
		kindColumn:    {"change", []string{"action", "operation", "op"}},
		valueColumn:   {"value", nil},
	},
	requiredCount: 2,
	handleCount:   1,
	lenientColumn: valueColumn,
}

// ChangeFiles is the input of Apply.
type ChangeFiles struct {
	ChangesPath     string   // the publisher's own changes; optional
	RequestsPaths   []string // each has one relay's sign-up requests
	MaxReservations int      // how many accounts one of those may add
}

// change is one row of a file of changes or requests.
type change struct {
	path        string
	lineNumber  int
	kind        string
	handle      string
	value       string
	otherHandle string // value, read as a handle
}

type applier struct {
	*importer
	files  ChangeFiles
	editor *graph.Editor
}

// Apply returns the snapshot at options.PreviousPath with the changes of files, which it also writes to options.OutputPath.
// The caller must close it. The result is the one that Import gives for an export of the changed graph.
func Apply(ctx context.Context, options Options, files ChangeFiles) (*graph.Snapshot, error) {
	if err := options.checkOutput(append([]string{files.ChangesPath}, files.RequestsPaths...)...); err != nil {
		return nil, err
	}
	previous, err := graph.OpenValidated(options.PreviousPath)
	if err != nil {
		return nil, err
	}
	defer previous.Close()
	a := &applier{newImporter(options), files, graph.NewEditor(previous)}
	a.builder.Previous = previous
	if err := a.applyFiles(ctx); err != nil {
		return nil, err
	}
	next, err := a.editor.Build()
	if err == nil && options.replacesPrevious() && !options.AllowShrink {
		err = next.Summarize().CheckShrink(previous.Summarize(), "the previous one")
	}
	if err != nil {
		return nil, err
	}
	if err := next.WriteFile(options.OutputPath); err != nil {
		return nil, err
	}
	return graph.Open(options.OutputPath)
}

// applyFiles takes the publisher's changes first, so that they get the handles that they need.
func (a *applier) applyFiles(ctx context.Context) error {
	if a.files.ChangesPath != "" {
		if err := a.readChanges(ctx, a.files.ChangesPath, a.applyChange); err != nil {
			return err
		}
	}
	for word, location := range a.commentedWords {
		if _, isHandle := a.editor.FindHandle(word); isHandle {
			return newCommentError(location, word)
		}
	}
	for _, path := range a.files.RequestsPaths {
		if err := a.applyRequests(ctx, path); err != nil {
			return err
		}
	}
	return nil
}

func (a *applier) readChanges(ctx context.Context, path string, apply func(change) error) error {
	return a.readTable(ctx, path, changeSchema, func(row row) error {
		if !row.hasColumn(valueColumn) && row.layout.fieldCount > changeSchema.requiredCount { // without its value, a row means something else
			return fmt.Errorf(`the header %.80q has an unknown column, and none called "value"`, row.layout.header)
		}
		read := change{
			path: path, lineNumber: row.lineNumber, kind: strings.ToLower(string(row.values[kindColumn])), handle: normalizeHandle(row.values[subjectColumn]),
			value: string(row.values[valueColumn]), otherHandle: normalizeHandle(row.fields[valueColumn].getHandle()),
		}
		if read.kind == "enroll" {
			read.kind = "enrol"
		}
		if read.kind == "enrol" {
			if err := row.checkUnpadded(read.handle); err != nil {
				return err
			}
		} else if !utf8.ValidString(read.value) {
			return fmt.Errorf("value %.80q is not valid UTF-8; save the file as UTF-8", read.value)
		}
		return apply(read)
	})
}

// skipChange is skipRow, and does nothing if cause is nil.
func (a *applier) skipChange(skipped change, cause error) error {
	if cause == nil {
		return nil
	}
	return a.skipRow(skipped.path, skipped.lineNumber, cause)
}

// applyChange fails for a malformed row, and for an addition or rename that does not fit the graph: the rows after it would
// name another account than their author meant.
func (a *applier) applyChange(applied change) error {
	kinds := []string{"add", "remove", "rename", "enrol", "stake", "follow", "unfollow"}
	switch {
	case !slices.Contains(kinds, applied.kind):
		return fmt.Errorf("change is %.40q, expected one of %s", applied.kind, strings.Join(kinds, ", "))
	case applied.kind == "add":
		return a.addNewAccount(applied)
	case applied.kind == "remove" && applied.value != "" && !isMissingValue([]byte(applied.value)):
		return fmt.Errorf(`"remove" has the value %.80q, expected none; "unfollow" removes a follow`, applied.value)
	case applied.kind != "remove" && applied.kind != "enrol" && applied.otherHandle == "":
		return fmt.Errorf("%q has no value", applied.kind)
	}
	index, found := a.editor.FindHandle(applied.handle)
	switch {
	case !found && applied.kind == "rename":
		return newUnknownHandleError(applied.handle)
	case !found:
		return a.skipChange(applied, newUnknownHandleError(applied.handle))
	}
	return a.changeAccount(index, applied)
}

func (a *applier) changeAccount(index graph.Index, applied change) (err error) {
	account := a.editor.GetAccount(index)
	switch applied.kind {
	case "remove":
		a.editor.RemoveAccount(index)
		return nil
	case "follow", "unfollow":
		followee, found := a.editor.FindHandle(applied.otherHandle)
		if !found {
			return a.skipChange(applied, newUnknownHandleError(applied.otherHandle))
		}
		a.editor.SetFollow(index, followee, applied.kind == "follow")
		return nil
	case "enrol":
		record, cause := enrolment.Parse(applied.value)
		if cause != nil || record.Account != account.ID {
			return a.skipChange(applied, cmp.Or(cause, errOtherAccount))
		}
		account.PublicKey = record.PublicKey
	case "stake":
		account.Stake, err = parseStake(applied.value)
	case "rename":
		account.Handle = applied.otherHandle
		err = cmp.Or(checkNewHandle(account.Handle), a.displacePooledAccount(account.Handle, account.ID))
	}
	if err != nil {
		return err
	}
	return a.editor.PutAccount(account)
}

// addNewAccount gives the account the stake of an export without stakes. It changes nothing if the graph has the account.
func (a *applier) addNewAccount(applied change) error {
	id, err := a.parseID([]byte(applied.value), applied.handle)
	if err := cmp.Or(err, checkNewHandle(applied.handle)); err != nil {
		return err
	}
	if index, found := a.editor.FindID(id); found {
		if handle := a.editor.GetAccount(index).Handle; handle == applied.handle {
			return nil
		} else if handle != "" {
			return fmt.Errorf("account %q has the same id as the account %q", applied.handle, handle)
		}
	}
	if err := a.displacePooledAccount(applied.handle, id); err != nil {
		return err
	}
	return a.editor.PutAccount(graph.Account{ID: id, Handle: applied.handle, Stake: defaultStake})
}

func checkNewHandle(handle string) error {
	if handle == `\N` || handle == "NULL" {
		return fmt.Errorf(`the handle %q looks like a missing value; only "graph import" adds such an account`, handle)
	}
	return graph.ValidateHandle(handle)
}

func newUnknownHandleError(handle string) error {
	return fmt.Errorf("no account is called %.80q", handle)
}
