package api

import (
	"net/http"
	"strings"

	"mosaiccommons.example/hypermesh/internal/message"
)

// checkDeletionQuery refuses a DELETE with an unknown query parameter. An ignored filter or dry run would delete more
// than its sender meant. Other requests ignore one, as clients and proxies may add their own.
func checkDeletionQuery(r *http.Request) error {
	if r.Method != http.MethodDelete {
		return nil
	}
	for name := range r.URL.Query() {
		if isKnown := strings.HasPrefix(r.URL.Path, "/v1/admin/") && (name == "force" || name == "with"); !isKnown {
			return message.Refuse(message.CodeInvalid, "the query has the parameter %.40q, which this deletion does not take", name)
		}
	}
	return nil
}
