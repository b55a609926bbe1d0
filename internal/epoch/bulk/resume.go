package bulk

import (
	"bytes"
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	prefixParameter = "prefix" // hexadecimal
	offsetParameter = "offset"
	resumedHeader   = "Hypermesh-Resumed" // present if the body starts at the requested offset
	maxPrefixSize   = 256
)

// Position is how far a client has got with a transfer. The zero value is its start.
// The server chooses what a transfer holds, so it honours Offset only if the transfer begins with Prefix.
type Position struct {
	Prefix []byte
	Offset int64 // at least the length of Prefix
}

func (p Position) addTo(query url.Values) {
	if p.Offset > 0 {
		query.Set(prefixParameter, hex.EncodeToString(p.Prefix))
		query.Set(offsetParameter, strconv.FormatInt(p.Offset, 10))
	}
}

func parsePosition(query url.Values) (Position, error) {
	if !query.Has(offsetParameter) {
		return Position{}, nil
	}
	prefix, prefixErr := hex.DecodeString(query.Get(prefixParameter))
	offset, offsetErr := strconv.ParseInt(query.Get(offsetParameter), 10, 64)
	if prefixErr != nil || offsetErr != nil || len(prefix) == 0 || len(prefix) > maxPrefixSize || offset < int64(len(prefix)) {
		return Position{}, wire.ErrMalformed
	}
	return Position{prefix, offset}, nil
}

// resumingWriter omits the bytes of a transfer that the client has. It withholds the first ones until
// they have matched the client's prefix, or differed from it.
type resumingWriter struct {
	output    io.Writer
	header    http.Header
	unmatched []byte // the rest of Position.Prefix
	withheld  []byte
	skipSize  int64 // of the bytes that are still to be omitted
}

func newResumingWriter(output io.Writer, header http.Header, from Position) *resumingWriter {
	return &resumingWriter{output: output, header: header, unmatched: from.Prefix, skipSize: from.Offset}
}

func (w *resumingWriter) Write(data []byte) (int, error) {
	rest := data
	if size := min(len(data), len(w.unmatched)); size > 0 && bytes.Equal(data[:size], w.unmatched[:size]) {
		w.withheld, w.unmatched = append(w.withheld, data[:size]...), w.unmatched[size:]
		if len(w.unmatched) == 0 {
			w.header.Set(resumedHeader, "1")
		}
	} else if size > 0 {
		rest, w.unmatched, w.skipSize = append(w.withheld, data...), nil, 0
	}
	skipped := min(w.skipSize, int64(len(rest)))
	if w.skipSize -= skipped; skipped < int64(len(rest)) {
		if _, err := w.output.Write(rest[skipped:]); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
