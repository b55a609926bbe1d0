// Package importer builds a snapshot from exported text files: CSV, TSV or SNAP edge lists, plain
// or gzip-compressed. The result does not depend on the order of rows.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/progress"
)

// StandardInputPath is the path that selects Options.StandardInput.
const StandardInputPath = "-"

const (
	defaultStake        = 1
	rowsPerContextCheck = 1 << 16
	largeAccountCount   = 200_000 // building the snapshot takes seconds
)

// Options selects the input and output of Import.
type Options struct {
	FollowsPath    string
	AccountsPath   string // optional
	EnrolmentsPath string // optional
	PreviousPath   string // optional: the snapshot of the epoch before; see graph.Revise. It may equal OutputPath.
	OutputPath     string // if empty, the snapshot is built in memory
	// SubmittedOffset, such as "+00:00", is the fixed offset from UTC of the enrolments' times that have no zone.
	SubmittedOffset string
	// FollowerColumn and FolloweeColumn, if set, are two names in the header of the follows file,
	// or two numbers from 1 if it has no header.
	FollowerColumn, FolloweeColumn string
	Undirected                     bool // each row is a follow in both directions
	TestKeys                       bool // see graph.Builder.TestKeys
	AllowShrink                    bool // replace the file at PreviousPath even with a much smaller snapshot
	Strict                         bool // a row that would be skipped is an error

	// ReportSkip, if it is not nil, is called for each skipped row, in addition to the line in Log.
	ReportSkip    func(SkippedRow)
	StandardInput io.Reader // default os.Stdin
	Log           io.Writer // receives progress and warnings; default io.Discard
}

type importer struct {
	options        Options
	builder        graph.Builder
	ordinals       map[string]int32 // by handle
	claimedHandles []claimedHandle  // see keepPooledAccounts
	// unlistedStake is the stake of an account that appears only in the follows.
	unlistedStake uint64
	// commentedWords maps the words of tableReader.commentedWords to their locations.
	commentedWords map[string]string
	visitAccount   func(handle, id string) // see ReadAccounts
}

// SkippedRow is a row that a user or a relay submitted, and that has no effect.
type SkippedRow struct {
	File   string `json:"file"`
	Line   int    `json:"line"`
	Reason string `json:"reason"`
}

func newImporter(options Options) *importer {
	if options.StandardInput == nil {
		options.StandardInput = os.Stdin
	}
	if options.Log == nil {
		options.Log = io.Discard
	}
	return &importer{options: options, ordinals: map[string]int32{}, unlistedStake: defaultStake, commentedWords: map[string]string{}}
}

// skipRow reports a row that has no effect. It returns an error only with Options.Strict.
func (m *importer) skipRow(path string, lineNumber int, cause error) error {
	if m.options.Strict {
		return cause
	}
	m.logf(path, "skipping line %d: %v", lineNumber, cause)
	if m.options.ReportSkip != nil {
		m.options.ReportSkip(SkippedRow{describePath(path), lineNumber, cause.Error()})
	}
	return nil
}

// Import reads the input files and returns their snapshot, which the caller must close.
// An error in the input names the file, the line and the cause, and leaves OutputPath unchanged.
func Import(ctx context.Context, options Options) (*graph.Snapshot, error) {
	if err := options.checkPaths(); err != nil {
		return nil, err
	}
	if _, isValid := parseOffset(options.SubmittedOffset); !isValid && options.SubmittedOffset != "" {
		return nil, fmt.Errorf("--submitted-offset is %q, expected UTC or a fixed offset such as +01:00", options.SubmittedOffset)
	}
	m := newImporter(options)
	m.builder.TestKeys = options.TestKeys
	if options.PreviousPath != "" {
		previous, err := graph.OpenValidated(options.PreviousPath)
		if err != nil {
			return nil, err
		}
		defer previous.Close()
		m.builder.Previous, m.builder.RefusesShrink = previous, options.replacesPrevious() && !options.AllowShrink
	}
	for _, readInput := range []func(context.Context) error{m.readAccounts, m.checkReplacedOutput, m.keepPooledAccounts, m.readFollows, m.restoreClaimedHandles, m.readEnrolments} {
		if err := readInput(ctx); err != nil {
			return nil, err
		}
	}
	if err := m.checkHandles(); err != nil {
		return nil, err
	}
	if len(m.ordinals) >= largeAccountCount {
		fmt.Fprintf(m.options.Log, "sorting the follows of %d accounts\n", len(m.ordinals))
	}
	m.ordinals = nil
	if options.OutputPath == "" {
		return m.builder.Build()
	}
	return m.builder.BuildFile(options.OutputPath)
}

func (o Options) replacesPrevious() bool {
	previous, _ := os.Stat(o.PreviousPath)
	output, _ := os.Stat(o.OutputPath)
	return os.SameFile(previous, output)
}

func (o Options) checkPaths() error {
	if o.FollowsPath == "" {
		return errors.New("the path of the follows file is empty")
	}
	return o.checkOutput(o.FollowsPath, o.AccountsPath, o.EnrolmentsPath)
}

func (o Options) checkOutput(inputPaths ...string) error {
	output, _ := os.Stat(o.OutputPath)
	if output != nil && !output.Mode().IsRegular() {
		return fmt.Errorf("output %s is not a regular file", o.OutputPath)
	}
	standardInputCount := 0
	for _, path := range inputPaths {
		if path == StandardInputPath {
			standardInputCount++
		} else if input, _ := os.Stat(path); os.SameFile(input, output) {
			return fmt.Errorf("output %s would overwrite an input file", o.OutputPath)
		}
	}
	if standardInputCount > 1 {
		return errors.New("only one input can be standard input")
	}
	return nil
}

// row is a data row, valid during one call of readTable's callback.
type row struct {
	lineNumber int
	values     [][]byte // in the schema's column order
	fields     []field  // from which values were read
	allFields  []field  // in the file's order
	layout     *layout
}

func (r row) hasColumn(column int) bool { return r.layout.positions[column] != absent }

func (m *importer) readTable(ctx context.Context, path string, schema schema, visit func(row) error) error {
	input := m.options.StandardInput
	if path != StandardInputPath {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		input = file
	}
	meter := progress.NewMeter(m.options.Log, "reading "+describePath(path), progress.MeasureInput(input))
	defer meter.Close()
	table, err := newTableReader(io.TeeReader(input, meter), schema)
	if err != nil {
		return fmt.Errorf("%s: %w", describePath(path), err)
	}
	for _, warning := range table.layout.warnings {
		m.logf(path, "%s", warning)
	}
	rowCount := 0
	err = table.forEachRow(func(lineNumber int, values [][]byte) error {
		if rowCount%rowsPerContextCheck == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		rowCount++
		return visit(row{lineNumber, values, table.fields, table.allFields, &table.layout})
	})
	if err != nil {
		return fmt.Errorf("%s: %w", describePath(path), err)
	}
	if rowCount == 0 {
		m.logf(path, "found no data rows")
	}
	for word, lineNumber := range table.commentedWords {
		m.commentedWords[word] = fmt.Sprintf("%s: line %d", describePath(path), lineNumber)
	}
	return nil
}

func (m *importer) logf(path, format string, arguments ...any) {
	fmt.Fprintf(m.options.Log, "%s: %s\n", describePath(path), fmt.Sprintf(format, arguments...))
}

func describePath(path string) string {
	if path == StandardInputPath {
		return "standard input"
	}
	return path
}
