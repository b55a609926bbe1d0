package importer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxLineSize   = 1 << 20
	gzipMagic     = "\x1f\x8b"
	byteOrderMark = "\ufeff"
)

// line is a row of text that is not blank. It spans several lines of the file if a quoted field does.
type line struct {
	number  int
	text    []byte // see trimLine
	written []byte
}

func newLine(number int, written []byte) line {
	text, _ := trimLine(written)
	return line{number, text, written}
}

// trimLine returns written without surrounding spaces, and the offset of that text. It also removes
// the byte-order mark that concatenated files have at the start of each part.
func trimLine(written []byte) (text []byte, offset int) {
	text = bytes.TrimLeft(bytes.TrimPrefix(written, []byte(byteOrderMark)), " ")
	return bytes.TrimRight(text, " "), len(written) - len(text)
}

// isComment accepts "#" (SNAP) and "%" (KONECT) as comment markers.
func (l line) isComment() bool { return l.text[0] == '#' || l.text[0] == '%' }

// lineReader yields the lines of a plain or gzip-compressed text.
type lineReader struct {
	scanner   *bufio.Scanner
	lineCount int
}

func newLineReader(input io.Reader) (*lineReader, error) {
	buffered := bufio.NewReaderSize(input, 256<<10)
	input = buffered
	if magic, _ := buffered.Peek(len(gzipMagic)); string(magic) == gzipMagic {
		decompressed, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, lineError{1, fmt.Errorf("the gzip header is damaged or truncated: %w", err)}
		}
		input = decompressed
	}
	scanner := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 64<<10), maxLineSize)
	scanner.Split(splitLines)
	return &lineReader{scanner: scanner}, nil
}

// splitLines is a bufio.SplitFunc for lines that end in LF, CRLF or CR.
func splitLines(data []byte, atEOF bool) (advance int, token []byte, err error) {
	for end, character := range data {
		switch {
		case character != '\n' && character != '\r':
		case bytes.HasPrefix(data[end:], []byte("\r\n")):
			return end + 2, data[:end], nil
		case character == '\n' || end+1 < len(data) || atEOF:
			return end + 1, data[:end], nil
		}
	}
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// readLine returns the next line, which is valid until the next call, or io.EOF.
// With any other error, the line's number says where the error occurred.
func (r *lineReader) readLine() (line, error) {
	for {
		text, err := r.scanText()
		current := newLine(r.lineCount, text)
		switch {
		case err != nil:
			return current, err
		case len(bytes.TrimSpace(current.text)) == 0:
		case !current.isComment() && hasOpenQuote(current.text):
			return r.completeQuotedField(current)
		default:
			return current, nil
		}
	}
}

func (r *lineReader) completeQuotedField(current line) (line, error) {
	written := bytes.Clone(current.written)
	for len(written) < maxLineSize {
		text, err := r.scanText()
		if errors.Is(err, io.EOF) {
			break
		}
		written = append(append(written, '\n'), text...)
		if err != nil || hasOpenQuote(text) {
			return newLine(current.number, written), err
		}
	}
	return current, errors.New("a quotation mark is not closed")
}

func (r *lineReader) scanText() ([]byte, error) {
	r.lineCount++
	scanned := r.scanner.Scan()
	switch err := r.scanner.Err(); {
	case err == nil && scanned:
		return r.scanner.Bytes(), nil
	case err == nil:
		return nil, io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line is longer than %d bytes", maxLineSize)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return nil, errors.New("gzip data is truncated")
	default:
		return nil, err
	}
}

func hasOpenQuote(text []byte) bool { return bytes.Count(text, []byte{'"'})%2 == 1 }
