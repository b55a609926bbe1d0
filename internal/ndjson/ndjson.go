// Package ndjson frames newline-delimited JSON for the streams of the HTTP API.
package ndjson

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
)

const (
	// ContentType is the media type of a stream.
	ContentType = "application/x-ndjson"
	// MaxLineSize holds the largest message with every byte of its body escaped.
	MaxLineSize = 128 << 10

	initialBufferSize = 64 << 10
	smallBufferSize   = 2 << 10
)

// ErrLineTooLong reports a line of more than MaxLineSize bytes, its newline included.
var ErrLineTooLong = bufio.ErrTooLong

// Reader splits a stream into lines, and skips the blank ones, which are keepalives.
type Reader struct {
	scanner  *bufio.Scanner
	buffered []byte // complete lines, without leading white space
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return newReader(source, initialBufferSize) }

// NewSmallReader returns a Reader for a source of few lines. Its buffer grows only for a long line.
func NewSmallReader(source io.Reader) *Reader { return newReader(source, smallBufferSize) }

func newReader(source io.Reader, bufferSize int) *Reader {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, bufferSize), MaxLineSize)
	scanner.Split(scanAllLines)
	return &Reader{scanner: scanner}
}

// ScanCompleteLines is a bufio.SplitFunc whose token is all complete lines in data. It drops a last line without a newline.
func ScanCompleteLines(data []byte, _ bool) (advance int, token []byte, err error) {
	end := bytes.LastIndexByte(data, '\n') + 1
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// scanAllLines is ScanCompleteLines, except that it returns a last line without a newline too.
func scanAllLines(data []byte, atEOF bool) (advance int, token []byte, err error) {
	if atEOF && len(data) > 0 {
		return len(data), data, nil
	}
	return ScanCompleteLines(data, atEOF)
}

// HasBufferedLine reports whether ReadLine will return a line without reading from the source.
func (r *Reader) HasBufferedLine() bool { return len(r.buffered) > 0 }

// ReadLine returns the next line, or io.EOF. The line is valid until the next read from the source.
func (r *Reader) ReadLine() ([]byte, error) {
	for !r.HasBufferedLine() {
		if !r.scanner.Scan() {
			return nil, cmp.Or(r.scanner.Err(), io.EOF)
		}
		r.buffered = bytes.TrimSpace(r.scanner.Bytes())
	}
	line, rest, _ := bytes.Cut(r.buffered, []byte{'\n'})
	r.buffered = bytes.TrimSpace(rest)
	return line, nil
}

// ReadBatch waits for one line, and appends it to lines together with those that arrived with it,
// until lines has limit elements.
func (r *Reader) ReadBatch(lines [][]byte, limit int) ([][]byte, error) {
	for {
		line, err := r.ReadLine()
		if err != nil {
			return nil, err
		}
		lines = append(lines, line)
		if len(lines) >= limit || !r.HasBufferedLine() {
			return lines, nil
		}
	}
}
