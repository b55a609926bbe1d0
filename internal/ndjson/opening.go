package ndjson

import (
	"encoding/json"
	"net/http"
)

const (
	// Opening starts the body of a request that stays open while its response arrives.
	Opening = "\n\n\n\n"
	// NonceHeader is in the response to an Opening. The request's next line repeats it.
	NonceHeader = "Hypermesh-Nonce"
	// UserAgent is that of clients that repeat the nonce. With the default of net/http, a relay can delay its response to an Opening.
	UserAgent = "hypermesh"
)

type nonceLine struct {
	Nonce string `json:"nonce"`
}

// FormatNonceLine returns the line that follows an Opening, given the response's header. It is blank for a relay that sends no nonce.
func FormatNonceLine(header http.Header) string {
	nonce := header.Get(NonceHeader)
	if nonce == "" {
		return "\n"
	}
	line, _ := json.Marshal(nonceLine{nonce})
	return string(line) + "\n"
}

// IsNonceLine reports whether line repeats nonce and says nothing else, since it gets no result.
func IsNonceLine(line []byte, nonce string) bool {
	var decoded map[string]string
	return json.Unmarshal(line, &decoded) == nil && len(decoded) == 1 && decoded["nonce"] == nonce
}
