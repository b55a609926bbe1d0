package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// EscapeText makes untrusted text safe for one line of a terminal. It replaces the characters that
// move the cursor, start an escape sequence or reorder the line by their Go escapes.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp, unicode.Bidi_Control) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// Table aligns rows of untrusted text in columns.
type Table struct{ writer *tabwriter.Writer }

// NewTable returns a table that Flush writes to output.
func NewTable(output io.Writer) Table { return Table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

// AddRow appends a row, formatting each cell with fmt.Sprint.
func (t Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = EscapeText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the rows.
func (t Table) Flush() { t.writer.Flush() }
